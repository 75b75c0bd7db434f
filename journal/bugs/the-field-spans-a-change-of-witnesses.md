# The field spans a change of witnesses

[A standing result has an age only while a witness spans it](standing-results-need-a-witness.md). That rule had an exception: between one server and two, results were trusted although no witness spanned the change.
Reading the code showed three more of the same kind, all on a lone server.

- The scheduler heard only of proven losses. If the only field process restarted during a stop, nothing was proven, and the run went on.
- The node replies before it publishes its status. So a round could be counted on before the scheduler heard of the stop that the round itself had found.
- A query about the machine's own stations has no check of the clock at all.

## The mechanism

The scheduler keeps the time up to which witnesses have spanned all that it holds. Whenever a new set of witnesses begins later than that, there is a **gap**.
During a gap no result is traded, no "yes" is taken, and the server gains no vote. One field process closes it, with a round trip that ended before the gap and one that began after it.
What that process's clock gained on ours between the two is the most that ours can have lost. If no process does so within a second, all results may be of any age.

| option | verdict |
| --- | --- |
| Give up all results at each change | Not built. It is sound, but ends every run at a planned change. |
| A second `clock.Witnesses` that hears the whole field | Not built. It works on every field message, and settles a loss only when it has asked, so days of drift would fall due at the handover. |
| Field processes as ordinary witnesses beside the peers | Not built. Their slow links would age results in steady running. |
| Keep the last round trip of four processes, and compare two | Chosen. It allows for a whole round trip as lost time, which a result's 2 s of grace can afford. |

A reading from over 10 s before the gap is not used, since a stop of the process's own clock since then would hide ours.
The whole field may be using the server that is to be removed, and then the other has no such reading. A server never removes itself, so the one that stays asks the field first, and waits up to a second.

## What failed on the way

- A server that became alone gave itself a vote at once. That showed a round which had been counted on across a stop, while the gap was still open. It now waits, and a long loss ends the runs that no majority had agreed on.
- Four seeds of 1,200 finished a "yes" while the model's node had no witness. The real node has its peer by then, so the model was corrected. Asking why the real one was safe found the last two holes in the list above.
- I took a failure of `TestNoQuestionIsLeftToAServerThatHasNotHeardOfIt` for my own, but the earlier code hung in 6 runs of 10 on a busy machine.
  A server that was cut off from the log made a majority with a second, so the third, which had just started, was never needed and never briefed. A server that may lack the questions now makes no majority, and 16 runs of 16 pass.

## The search

No search leaves this situation out any longer. The model's node now learns of a stop only at a check, and never of one from before its witnesses changed.
`TestNoOldResultLooksNewBetweenOneServerAndTwo` keeps to one server or two, and stops a clock within half a second of most changes. It also replaces or silences the field process then, and leaves out a quarter of the checks.
With gaps ignored, its first form failed 12 seeds of 200.

It passes 5,004 seeds from 800001, as do the three other searches in which clocks stop. Each of the two that change members and allow no dropped alarm fails 1 of those seeds, which is the known rate.
Seed 801741 has no lone server, and fails the earlier code too. Seed 800496 was not traced.

## The cost

- A gap asks up to eight processes for the time each 0.1 s, for a second at most.
- A lone server's runs start again when its only witness restarts.
- Steady running asks the field nothing more, with one exception. A lone server whose witness is on another machine now checks its clock after a standing "yes" that needed no check itself, as when it is about its own machine's stations.

## Left

When one of two servers was removed and stopped at once, and another was added a second later, both were unready for 2.2 s, which ended the runs. The earlier code ends them too. The cause was not traced.
