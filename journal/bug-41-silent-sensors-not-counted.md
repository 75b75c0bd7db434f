# A dead meter was never counted as unreachable

Found by the check of clients' records. A periodic meter that hung or was switched off stood at its limits, but no reply, `status` or metric counted it,
so `BracketSensorsUnreachable` never fired. Nor was a cut sensor counted if no question needed it.

There were two causes. The driver turned a read with no reply into a bad sample, and the station took its signal for a sign of the device.
And a station told of silence only in a frame that it sent for another reason.

A read with no reply now leaves the sensor overdue from when it was first due. A station looks for overdue sensors every 2 s or so, and speaks when one
has been so for 4.5 s, so that servers know by the time that it is unreachable. `TestSensorThatIsAboutToBeUnreachableIsToldOfUnasked` shows both.
It costs one frame for each fault, and one for each recovery.
