# An emptied station polled on after a cut

**Found by** the tester who tried to break the fixes.

**How it showed.** A field process was cut off, and an edit moved every sensor of one of its idle stations to another process. The link returned, and the station went on polling.
At level 3 the moved meter stayed unknown, since it waited for a process that was linked. At level 2 its unit had two masters.
The tester saw neither in 8 runs of the last release, but the test below fails there too.

**Cause.** Servers told of a removed station only at the edit, and only if its process was linked then. After that, a station heard when it next spoke, and an idle one does not speak.
What usually saved it was the count of stations, which makes all speak if the servers have fewer than the process has had acknowledged.
But a station with a frame on its way is left out of the second number, and so hides one that is missing from the first. A busy process never pings, so it may get the count only once.

**Fix.** When a process comes to a link, the server repeats the orders that it may have lost. Those now include word of its stations that no partition has.
The count is as it was. A stricter one would make stations speak on sites where none was removed.

**Test.** `TestIdleStationThatWasRemovedDuringACutIsToldOnItsReturn`. Without the fix it fails, and passes if the other station is idle, which confirms the cause.
[The case](../../known/mended/emptied-station-polls-on-after-its-return.case) failed in 4 runs of 12 before the fix, and in none of 18 after it. Three of those were at level 2.

**Cost.** A process with removed stations gets one order for each, after a barrier, whenever it changes links. No message has changed, and only the servers need the fix.

**Not done.** A station that moves to another partition during a cut still relies on the count, which a divided site sends every 2 s.
