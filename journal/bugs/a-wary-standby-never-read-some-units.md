# A wary standby never read some units

**Who found it.** The check of [the fix for a woken holder](a-woken-holder-polled-beside-its-standby.md), which had caused it.

**How it showed.** A standby took over from a dead holder. Its serial server closed the connection after each reply, and a moving meter stayed unknown until an operator ran `bracket process stopped`.

**The cause.** A wary station follows each change with a marker, which is called its seal. That got one request, on whatever connection was left, and any fault that may pass failed it.
Only silence counted towards sparing a unit, so one that closed the connection or was busy was never spared.

**The fix.** A seal is now sent like any request: on a sound connection, and again after a fault that may pass. One that fails every try counts as an ignored marker.
That was not enough for a server that closes at each connection's third request, since two reads and a seal never fit on one. So once a block's seals often fail with no sign of a stray, a failure no longer refuses its value. They are still sent, and a stray still refuses it.

**A wrong guess.** I first counted failures in a row. That server then failed every other seal, and half of its reads stayed unknown for good.

**What it costs.** Such a unit is unknown for up to about 20 reads after the takeover. It is then protected only by reading twice, and by the strays that show, like one that ignores markers.

**The tests.** `TestWaryStationReadsAUnitThatFailsItsMarkersInAnyWay` has ten habits, of which seven failed. `TestWaryStationTakesNoQueuedRepliesAcrossAClosedConnection` shows that a new connection hides no stray. The case is `wary-standby-never-reads-a-unit-whose-seals-fail`.
