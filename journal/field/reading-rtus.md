# Reading RTUs over IEC 60870-5-104

**Problem.** Utilities' RTUs send events when a value leaves a deadband, which looks like a free promise. An earlier trial of go-iec104 0.3.0
against lib60870 showed that it is not one, and that merely connecting can do harm.

| found in the trial | so | test |
| --- | --- | --- |
| Replies overtake events, a full queue drops them silently, and a reconnect repeats them | Events are never values | `TestRTUEventsAreNeverValues` |
| A late reply satisfies the next read | A timeout ends the connection | `TestRTULateReplyDoesNotServeTheNextRead` |
| The library drops a frame that it cannot decode | Each reply stands alone, so only that frame's points are unknown | `TestRTUFrameThatCannotBeDecodedLeavesItsPointUnknown` |
| An RTU with k=4 stalls against w=8 | Every frame is acknowledged | `TestRTUWithASmallWindowDoesNotStall` |
| A dead link takes 35 s to notice; keep-alives and test frames are billed | t1 is the station's wait, there are neither of those, and an idle connection closes | `TestIdleRTULinkCarriesNothing`, `TestIdleConnectionIsClosed` |
| A second master disconnects the first | See below | `TestStationLeavesAnRTUToItsSCADAUntilAFirstConnectionIsChosen` |

With w=8, the interrogation of 200 frames in that test had not ended after 60 s. Declaring each RTU's k would save some 6-byte acknowledgements,
but a wrong figure would stall silently.

## The first connection

| option | |
| --- | --- |
| An option in the source | It gets copied from an example or the row above, and follows the row to a machine that the RTU has no group for. |
| A question at the terminal | A script cannot answer it, and a station has no terminal. |
| A flag of `bracket check` that names the RTU, and leaves a file on that machine (chosen) | RTUs assign groups by IP address, so consent belongs to the machine. |

Consent can be mistaken. Two masters in one group then displace each other for ever, so the station pauses for 0, 5, 20, 80, 320 and then 900 s
while the RTU keeps closing connections within two minutes.

Interrogation is the default because the read command is optional in the standard.

**Not tested:** any outstation but go-iec104's own server. One test spells out an exchange byte for byte, so that a mistake at both ends cannot cancel out.
