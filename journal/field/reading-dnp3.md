# Reading DNP3

**Problem.** North American substations speak DNP3, and Bracket could reach them only through a feeder. An earlier study found that a stock deadband saves little on a small device, and that no library could be used.
So the driver reads static values, and the subset was written here: link frames, segments, and five variations of groups 1, 20 and 30.

## Old replies

Only four bits tie a reply to its request. An outstation repeats its last reply to a request with the same number, and a gateway can hand a late reply to the next connection.

| option | |
| --- | --- |
| Count up, and reconnect after a timeout | A new process repeats its forerunner's number one time in 16, and a stall of 16 requests comes round to it. With no marker, the fault test read a value that was 15 turns old. |
| Keep the number in the device folder, as Modbus keeps its debts | It cannot know another master's last number. |
| Read twice on each connection, and drop the first | A backlog of whole reads can keep step with both. |
| **A marker that reads index 65535** | A backlog then holds at most one reply with values, and the marker never has that one's number. It costs one request for each connection. |

An empty read would be a shorter marker, but I could not show that every outstation answers one. Any must answer a read of a point that it lacks.

A master with our own address behind the same gateway can still have its reply taken for ours, and nothing in a reply shows that. So a source must state `sole_master`.

## Other choices

- The empty unsolicited report is confirmed, since an outstation may hold up reads until it is. One with objects is not, as that would erase events.
- Only the variation that was asked for is accepted. One without flags would hide a forced point.
- The guard that keeps a station from taking an RTU away from its SCADA moved out of the IEC 104 driver, and serves both.
- A `deadband` uses the fed sensors' arithmetic. The sensor is still polled and dated as any other.
- I first gave a part that had timed out the long wait for good. One dead outstation would then have made its neighbours unreachable each minute, so only a reply that did come late earns it.

## Figures

Against a second mock, written in Python, the kernel counted 339 bytes for a read of 25 analogs, with 52 for each packet. That is 88 MB a month if asked every 10 s, and 15 MB if every 60 s. The targets were 360 bytes, 100 MB and 20 MB.

tshark 4.0 decodes both ends' frames, checksums and values in a test. No real outstation, and no other implementation, was tried.

The fault test first missed a planted bug that took a reply with any number, since the markers hid it. It now also sends a copy of the last reply just before the next.
