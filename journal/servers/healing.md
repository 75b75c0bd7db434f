# Healing

A divided site did not heal. A lost server's partitions stayed on two copies, and losing two servers of five blinded a partition, until an operator removed them. In three runs on d92c87f0, neither mended by itself.

A study gave five rules, which were argued and not tried:

1. A server that a majority has not heard for 60 s is marked absent. Raft's members stay.
2. Its partitions move, one copy to a server at a time, with regard to centres, and not past 70% load.
3. A partition with no majority for 10 s gets a new generation, and never its survivor's evidence.
4. Reports carry that generation, and the site's barrier covers the placement.
5. A server that returns waits ten minutes for new seats.

## The fence

Rule 3 breaks the placement's invariant, that each majority shares a server with the last. Two servers that were only cut off still make a majority of the old generation.

| option | outcome |
| --- | --- |
| A lease on the old generation | A stopped clock breaks it. It is kept only to turn the field away, after 5 s. |
| The barrier waits for the table's revision | A server whose log is behind would then refuse every query, also about other partitions. |
| Every acknowledgement waits for the site | It would add up to two beats to each push, for the sake of a rare case. |
| **The site's beats carry a fence for each rebuilt partition** | Chosen. It takes no message, and two bytes in a site that has never been rebuilt. |

The leader logs the fence first, and begins the new generation only once a majority has echoed a beat with it. So any barrier that follows a new acknowledgement brings the fence.

## Where the rules were changed

- **The question carries the fence, and reports carry nothing.** A void replica then says at once that it is not ready, and spends no probe. That is not enough alone: a report may come before the barrier that brings the fence. So a round or a relayed query begins again when the fences change.
- **Rule 4 missed acknowledgements.** A station that restarts beside the void generation would be welcomed there, and acknowledged, while replies came from its forerunner's reports. A partition now welcomes a station only once the site's majority has answered a later beat. The usual beats do that.
- **"Not heard" has three values.** With three servers of five, one late beat makes a dead server look unsuspected, which would restart its 60 s for ever on a busy machine. Time counts only while a majority agrees either way. This was reasoned, and not seen.
- **Homes stay as they were, with stand-ins.** Dealing again among the present servers would move nearly every partition. Now exactly the lost copies are made.
- **Centres give way when one is wholly lost.** Three copies in two centres survive all that two copies do, and more.
- **A rebuild ignores the limit on load,** since the partition is blind until then.
- **Rule 5 has exceptions.** A server that is back keeps the seats that it still has, and is used at once if no other will do. One that was away for under a minute was never absent, so a rebuilt partition goes back to it at once.
- **A hold stops rebuilds too.** Letting them through would be safer for callers, but "held" would then not mean held. It ends by itself within a day, and an alert fires after four hours.

## Results

All real runs had five servers, the field and the sender on four cores of a shared machine.

| run | result |
| --- | --- |
| 20,000 sensors, the leader killed, three runs | Three copies after 60.5 to 60.7 s. All were valid. |
| The same with two killed, three runs | A site-wide answer after 10.5 s, against 6.5 s by hand. No reply was untrue or late. The blind seconds make them invalid. |
| 200,000 sensors in two partitions, 500 queries a second, three seeds | Three copies after about 61 s. The worst classes were 99.58%, 100% and 99.89% good, with no promise broken. The copying caused no refusal. |
| The same at 1,000 a second, one run | **Not valid:** one class was 98.63% good. Of 39 bad refusals, 33 came 10 s or more before the copying, and 6 during it. |
| 400,000 sensors, one run | **Not valid:** the four cores could not carry its cold start, and 16 replies were late. It healed all the same, and no reply was untrue. |
| 50,000 sensors; two servers paused, then cut off, then put back on old disks, 14 s each | Three rebuilds, and the partition went home after each. None of 42,321 replies was wrong, late, stale or backwards. |
| A million sensors and 3,000 queries a second, **in virtual time**, every server at level 2 | Six copies moved within 61.1 s of the kill. It was valid. |

A million sensors on real processes has not been run.

The search passed 2,000 new seeds at 624d6a07's engine, and 160 more with older instants, terse links and crowds. Of twelve sampled seeds, eight rebuilt a partition. Without the fence in beats, 4 seeds of 150 give a stale report.
An earlier 1,550 seeds failed once, by the trial's own mistake: it killed two servers for good while a third had yet to store anything, so the registry had no majority.

## A wrong guess

The planted bug for rule 3 was to be a survivor that keeps its store. The scenario written for it still saw only limits, with two forms of the bug. The likely cause is that the survivor has lost the witnesses of its clock, and so cannot date what it holds; that was not traced.
So the planted bug is a rebuild that keeps its generation, and nothing shows that `TestSurvivorsEvidenceIsNotUsed` can fail.

## Left

- The load of a copy is taken to be the mean of the receiver's nodes, which is too much where queries dominate. Memory is not counted.
- `bracket replay` gives its servers mixed levels, so whether a long loss heals there depends on who leads.
- The console shows the partitions, but not the moves or a hold.
