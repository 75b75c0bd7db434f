# A no inside a margin, after a crash

## The problem

Before margins, a lost count cost little: the next yes raised the alarm again. Inside a margin, memory is all that keeps an alarm on.
Real servers were killed just as a hold began, and the value then fell back inside the margin.

- A leader that restarted at once said `no` for 1.6 s, in 5 of 29 tries, while the others said `holds`. Its book lacked the hold, and they repeated the count only every 2 s.
- When all three were killed, the hold was lost for good in 3 of 26 tries. It had been shown before it was saved.

The simulation missed both. It judged the counts throughout but the states only at the end, its log took most proposals at once, and its disk was instant.

## Two fixes that were not enough

Both tried to make sure that the hold arrived, and took its absence for a no.

1. A server retold its holds to one that returned. A no was `unknown` for 2 s after a return, and for 2 s if the result had a hold that the book lacked. A reader waited up to 0.5 s for the disk.
2. That left a hold on one disk only (29 of 50 seeds). So a hold was `pending` until the log had it, for 2 s at most, and a returning server waited up to 10 s for the log (ed52d7ef).

Each wait needed a bound, since an alarm must work with full disks, and each bound was a hole. With no disk and no log, 38 of 50 seeds still showed a wrong `no`.

## The fix

A `no` now needs knowledge that the alarm is off. Each result carries the set of alarms that are known to be off, and it is agreed as the runs of yes are.
The asker claims every alarm that does not hold. Each holder takes away those that it does not know to be off, unless the round clears their margin. A hold is shown only once a majority holds its result, so every later majority has a server that takes it away.
A server that has to vote without being briefed already made a blank result. A blank claims nothing, so all is in doubt until it clears. No time and no disk is involved.

- A question that a server sees added after it has caught up starts with every alarm off. An edit starts from what that server knew.
- The set is a list, or all but a list. After a loss, groups are listed one by one, since a group with no sensors might come back with a lost hold. With `each`, one count at the margin clears all the sensors that it does not name.
- A holder does not cut a result that is already agreed. Otherwise a server that slept through a clearing would bring its doubt back.

The retelling, the waits of 2 s and 10 s, and the `pending` that contradicted `yes_ms` were deleted. The wait of 0.5 s for the disk stays. No `no` rests on it, but it keeps a shown hold on through a crash, with or without a margin.

| option | outcome |
| --- | --- |
| Show `holds` for whatever is in doubt. | Argued. It could hold for good with no count and no alert. |
| A server votes only once it has saved its holds. | Argued. Full disks would blind every alarm. |
| A mark on the disk that no unsaved hold was shown, removed before one is. | Argued. A disk that hangs cannot remove it, and an old disk brings it back. |
| Save the set at a clean stop. | Not built. It would spare a planned restart of all, but an old disk would bring back a stale set. |
| **Doubt in memory, agreed by a majority.** | Kept. |

## What it costs

After a restart of all servers, or of a site's only one, a value inside its margin with no saved hold is `unknown` until it leaves the margin. That raises the warning that the question cannot tell. Meanwhile each round asks about the margin.
A hold that was shown just before all crashed, and is only on a server that stays away, is now `unknown` where the log would have kept it on. A round that held and was never shown also leaves doubt.

Ordinary faults cost nothing that was seen. With one server or link at fault at a time, no no was left in doubt in 100 seeds, nor in 100 with an alarm that cleared meanwhile, nor in 100 with changes of members.

## Tests

`TestNoServerSaysNoInsideTheMarginOfAHoldThatNoDiskHas` has no disk and no log, and strikes or edits as a hold is first shown. It is the one that failed 38 of 50 seeds. With stopped clocks added, it passes 1,000 from 92000.
`TestOnlyARestartOfMostServersPutsANoInsideTheMarginInDoubt` wants `no` for a new question, through a rolling restart and after an edit, and `unknown` after a restart of all. A test on three running servers does the same for the restarts.
These two and the three earlier searches of margins passed 400 seeds from 91000. All the searches of standing decisions passed 200 from 93000, and the alert rules 200 histories from 94000. Full disks have been tried only in the simulation.

`TestOnlyAClearedMarginEndsAnAlarmUnderAnyFaults` wanted `no` at its end for a value inside the margin with no hold, which 4 of 50 seeds can no longer know. It now allows `unknown` there, and then wants `no` once the margin has cleared and the value has come back.

## An older result ended a newer hold

Seed 92001970 of the first search above, one in 4,000, was a real wrong answer. The judge was right, and its dating of the hold was not the cause.

| time | what happened |
| --- | --- |
| 18.275 s | A round finds the sensor cool, and clears its margin. Both servers show that. |
| 18.775 s | The next round finds it hot. Server 2 stops, with its clock, before it hears that. |
| 19.8 s | Server 2 wakes, takes the waiting result and counts the hold. A later post proves its stop, so it starts afresh and forgets its results. |
| 20.01 s | Server 1 sends both results again. Server 2 shows the older one first, which ends the hold. |

The book relies on results being shown in order. A real restart breaks that order too, but `Load` dates each count, and no round from before that date changes it. Starting afresh forgot the results and left the counts undated.
Now it dates them all, with `Book.Relearn`. That also keeps an older yes from raising an alarm that has since ended. As after a restart, that server counts no change of a known alarm from a round asked before then. It hears of that from the others, or counts it at the next round.

The seed is pinned in that test. The search then passed 2,000 seeds from 92001000, and 1,000 new ones from 93109000. It was not tried on real servers.
An edit also begins with no results. An older round could follow a newer one there only if two servers asked different editions at once. No seed has shown that, and it was not pursued.
