# Standing decisions through new members, stopped clocks and overload

[The rule of the majority](bug-no-shown-and-forgotten.md) had been searched with fixed members and true clocks. An independent check then ran it on real processes.
It found nothing in 76 faults with 579 noes, or in about 400 patches under 21,000 replies, of which 2,524 waited across an edit. It did find the three bugs below.

## A new member dropped alarms

When a server joined, 12 of 20 decisions fell from `holds` to `pending`. The holders of the last results were a majority of the old members only, so the newcomer did not count on from them.

| option | verdict |
| --- | --- |
| A result says that a majority has agreed on it | Done. It mends the case, but after two changes the majority of a "no" need share no server with a later one. |
| Require majorities of both lists for a while | Not built. A removed server is stopped at once, so going from two servers to one would show nothing. |
| A change withdraws all votes, and each server is briefed again | Done as well. A vote counts only under the list that it was given under. A server votes again once half of its earlier members, or one server that already votes, have told it everything. |

Learners no longer count as members, and a new voter holds results before it can answer queries.

My first version treated a newcomer as a restarted server, which must hear from half of the members. When a lone server gained two at once, neither could, and they assumed a "no".
I thought of letting the others vouch that a server is new, but one that was cut off cannot know that. The cluster now tells a server whether any earlier start of it had a vote.

## A stopped clock

The suspicion was right: a server that was paused with its clock made the others go back to results that were up to 4 s older. On real processes, a lone one also counted a run across 7 s of "no".

| option | verdict |
| --- | --- |
| Move the server's time forward by the stop | Not built. Each result from near the stop is then in doubt by all of it, and doubt is taken off every run on every server. |
| Forget everything, as at a restart | Chosen where there are peers. Each post already says what the receiver's clock must have reached. A server that is 25 ms short of that starts afresh, and the others keep the runs. |
| Take the stop for a pause of the same length | Chosen for a lone server, which could not learn its runs again. Its witness in the field gives the length. |

## Overload did not end

With 9,990 decisions a second on three servers that shared four cores, no decision was shown after a restart. One post of all results took so long that its link seemed silent, and silence is a reason to post them all again.
They now go in portions of about 400 questions, and a returning server asks nothing until it has them all. A result's runs are also no longer copied unless they are cut, which was not measured by itself.

| build | decisions of 9,991 that held 5 s after the restart | runs |
| --- | --- | --- |
| the last release | 5,389 | 1 |
| one post of everything | none | 3 |
| portions | all | 2 |

The machine was busy with other work, and the runs did not alternate. One of the last two also lost most decisions for some seconds after the questions were added, and then recovered.
On two cores, the last release showed a few decisions now and then, and the build without portions none. At 999 questions, each ten times a second, that build took 14% and 29% more CPU than the last release.

## The search

The simulation now adds and removes members, lets clocks drift by 0.1%, and stops one. It also fails a run that spans a time in which nothing was asked.
Where clocks stop, the judge allows for the drift. It allows a round trip and 50 ms only in a seed that has a stop of under twice that. The two older searches still allow nothing.

| search | seeds of 50 that the earlier code fails |
| --- | --- |
| members change, single faults, no alarm may drop | 23 |
| members change, overlapping faults, no run may span a "no" | 0 |
| clocks stop, single faults | 22 |
| clocks stop and members change, overlapping faults | 16 |

So the need for a new briefing at each change is argued, and was not seen. Deeper runs found four more bugs, each in one seed of some hundreds or thousands.

- Word that a majority holds a result comes without the reply. A server that had passed that result over ignored the word, and showed `unknown`. It now keeps such results.
- A run counted from an assumed "no", and not from its first yes.
- A server that came back from a cut asked before its last portion had come. My first version waited only after a time of being unready.
- An alarm came late after a restart and three removals. Holders answer only to the asker, and its successor waited a second for their answers. It now asks at once.

Two failures changed the new search instead. A stop of 35 ms was noticed 1.4 s late, so a server's second for catching up now begins when it notices. And a removed server had been taken for a witness.

## Left

A stop is noticed only from the post of a server that knew the clock before. A server that wakes cut off from all of those, and meets a new or restarted one, still gives it old results as new.
The search showed that once, with a result 1.7 s too old, and now leaves it out.

I built a fix, and did not keep it. A direct test shows the bug: stop one of three servers with its clock through 10 s of "no", restart a second, and cut off the third.
The restarted one then shows `holds`. The fix doubts any result from before a peer knew this server's clock, until a post from an older peer has found no stop.
Each version below passed that test. For these runs, the search also restarted servers and changed members during a stop.

| what is done with a result in doubt | what the search found |
| --- | --- |
| Nothing, as today | A run spanned a stop in 1 of 2,000 seeds (263). |
| It is sent with an unknown age, to be held but not shown | An alarm dropped while members changed, in 2 of 280 seeds. |
| The same, after waiting for a witness that is in touch | An alarm dropped in 3 of 400 seeds. In one, such a result displaced a good one. In two, a removed server was taken for a witness. |
| It is withheld, and its sender does not count as having briefed that peer | No alarm dropped in 2,000 seeds. But a run spanned a stop in one (649), and a "no" in another (1029). |

The numbered seeds are those of `TestNoRunSpansANoWhileClocksDriftAndStop`. The last two have not been traced, and today's code passes them, though any change also alters the faults that a seed draws.
Withholding is the simplest version and the one to go on with, but it is only part of a cure. The server that stood still can go on showing its own old results.
One of two servers can withhold nothing, since each restart removes its only witness and would end every run.
I had such a server age its results by any proven stop, which mended seed 263. That proves little: the simulation proves every stop at once, but only a lone server really asks the field.

The last run had 5,000 new seeds of each of the six searches, and one failed: seed 403771 of `TestNoAlarmDropsWhileMembersChange`.
A lone server gained four others and lost one within 2.4 s, and an alarm went to `unknown`. It has not been traced.

The code of the attempt to withhold old results, with its direct test, is commit 4acfe18. The next commit takes it back.

[A later entry](standing-results-need-a-witness.md) traces these three seeds, and has the rule that was kept.
