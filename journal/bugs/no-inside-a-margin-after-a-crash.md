# A no inside a margin, after a crash

## The problem

Before margins, a lost count cost little: the next yes raised the alarm again. Inside a margin, memory is all that keeps an alarm on.
Real servers were killed just as a hold began, and the value then fell back inside the margin.

- A leader that restarted at once said `no` for 1.6 s, in 5 of 29 tries, while the others said `holds`. Its book lacked the hold, and they repeated the count only every 2 s.
- When all three were killed, the hold was lost for good in 3 of 26 tries. It had been shown before it was saved.

The simulation missed both. It judged the counts throughout but the states only at the end, its log took most proposals at once, and its disk was instant.

## The fix

- A server tells its unlogged holds again as soon as another begins to hear it.
- A no that does not clear the margin is `unknown` on a server that has been back for under two seconds. So it is for two seconds if the result has the group as uncleared, and the book lacks its hold.
- Whoever reads a status or the metrics waits until the holds that they are about to see are on the disk. That takes half a second at most. A failed save ends the wait, and after one has timed out nobody waits until the disk is back.

| option | outcome |
| --- | --- |
| Show `holds` for whatever a result has as uncleared. | Argued. That includes rounds that were never shown, so it could hold for good with no count and no alert. |
| Show `pending` until the hold is saved. | Argued. It would contradict `yes_ms`, and hide a brief hold. |
| A server gives a round its vote only once it has saved its holds. | Not built. It alone would put a shown hold on a majority of the disks, but every decision would then depend on them. |

## The hold that only one disk had

That left a shown hold certain to be only on the disk of the server that showed it. If all crashed and that one stayed away, the others said `no` inside the margin.

- A hold with a margin is now `pending` until the log has it. Its count is kept from monitoring for as long. The objections in the table still apply: `yes_ms` can pass `for_ms` meanwhile, and a hold that clears before it is logged shows only as a cleared alarm. A wrong `no` is worse than either.
- If the log has not taken it after two seconds of service, it is shown anyway. The others have been told by then, and have had time to save it.
- A server that returns says no inside a margin only once it has caught up with the log, or after ten seconds. With no such bound, a restart on full disks would make most noes of these questions `unknown` until there was room.

Nothing was deleted. Alarms with no margin still need the wait for the disk, and a site with no leader needs the retelling.

## What remains

Both waits are bounded, so the promise rests on the log. A hold can still be lost if the log takes nothing for two seconds, no other server saves it in that time, and all then crash.
A server can also say `no` if it serves for ten seconds after its return without catching up, and nobody tells it of the hold.
A server that has lost its majority gives monitoring its counts at once, since they may never settle.

## Tests

`TestNoServerSaysNoInsideTheMarginOfAnAlarmThatIsOn` strikes a server, or restarts them all, as a hold is first shown. It keeps a majority sound otherwise.
Its first version passed on the old code, because the simulated log hid the gap. Three seeds in four now have no leader.
It then failed 11 of 50 seeds, with a model of the links that lost a little more than today's. The fix passed 600. Without the retelling, 3 of 200 fail, and without the two seconds after a return, 4.
The wait for the disk is not simulated. `holds_test.go` has its tests.

`TestAShownHoldOutlastsTheServerThatShowedIt` crashes every server as a hold is first shown, and keeps away the one that showed it. Disks lag by up to 400 ms, and the log returns up to six seconds later.
It failed 29 of 50 seeds before the wait for the log. That crash has been tried only in the simulation.
