# A clock chose between two logs

**Problem.** Two logs can each have unconfirmed changes, after a folder was put back. The servers waited only while a missing disk could put one log on a majority. With every disk present, or after `bracket rollback`, the higher ballot won, and that is a wall clock. `TestKnownBugClockChoosesBetweenLogsThatNoMajorityHolds` showed the later change being set aside.

**Options.**

| option | result |
| --- | --- |
| Always wait, and let any rollback end the wait. This was the trial. | The clock still chose after the rollback. With a clock an hour ahead, a rollback on server 3 kept the log of server 1. |
| Lift the wait only on the server that was asked, with no new message. | Not built. With five servers, the asked one defers to a longer log of its own branch, which goes on waiting. |
| The asked server says so in its seek, as `Summary.Chosen`. Any log that has its last change displaces one that lacks it. | Chosen. The latest request counts, so two requests make no cycle. |

A rollback on a server that has neither log chooses nothing, and the wait goes on. A majority of disks still beats the operator's choice. The field needs no level: a server of d92c87f0 skips it, and goes by the clock as it did.

## Seed 44004584, and a wrong guess

That seed of `TestChaosWithWitnesses` ended with two servers that gave no advice. The trial blamed a lapse in the advice after lost seeks, and let the judge wait 2 s more in every run. I believed that, and first made the advice outlast lapses of 0.3 s and then of 1 s. The seed still failed.

A trace showed no lapse at all. The two servers had been cut off from each other until 23.7 s into the judge's 25 s, and advice takes a second of hearing each other. So I took that change out again. The judge now looks at 25 s as before, or 2 s after the last cut if that is later, which is at 26 s at most.

## What the searches then found

`TestChaosWithOldDisks` had no operator for the new wait, so 2 of 500 seeds ended with no leader. It now has one, who checks that the named logs truly conflict, chooses one at random, and demands that it be kept. About one seed in 300 needs that. This found three faults in turn:

- **94000604.** The chosen server is busy as soon as it begins to found. Its rival heard that before the invitation, left it out as missing, and founded on the wrong log. So the wait now counts busy servers too.
- **95000003 of `TestChaosWithDisksAndClocks`, and 4 more of 500.** With those counted, a log that a majority displaced had no rival any more, and founded with the servers that were free. So a log now waits unless it displaces every log that it conflicts with.
- **94000139.** It then waited for ever for a log that was outranked, and so could never found.

## Logs that list other voters

These were at first not compared, so the ballot still decided. It had two forms, and both tests in `voters_test.go` failed.

- **Neither runs.** They now conflict like any others, and a server weighs every disk that it hears, listed or not. Each log can be on a majority of its own voters, so it takes a majority of both lists to displace one. A lone voter counts for nothing, as elsewhere.
- **Both run, and then meet.** The one that the clock puts second stands aside as before, but does not join. The other stands aside once it hears most of the first one's voters seeking with that log. Then neither runs. A minority's late disk still stops nobody.

A field in the seek that names the disputed group was considered for the second form. It would have to be remembered and ended, while the majority can be worked out from what is heard.

Still left to the ballot: a log with no change of its own, against one that lists other voters and has only unconfirmed changes more. Preferring the longer one could make the servers wait for voters that are gone.

## A majority that has only part of a log

The wait made `TestChaos` fail 4 of 1,000 seeds from 98000000. In 98000509 and 98000816 most disks had changes of one log that the other lacked, but only one had its very last change, and only that was counted. So a site waited with no need. Now a disk backs a log if it has any of that log's changes that the rival lacks.
The judge had hidden one such seed among its five, since it asked only whether the logs conflict. It now also fails if a majority has either side.

In 98000721 and 98000736 each log is on one disk of three, and the third is old. No disk can decide, so `TestChaos` now has the same operator, but only in runs that put disks back.

With both fixes, each of the six searches passed at least 1,000 seeds from 99000000. Five of old disks ended in a choice, and one of `TestChaos`, which had put a disk back.
