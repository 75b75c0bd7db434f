# `costs` charged a new question more than the field had spent

Suspected in an earlier round, when a test had to wait for more charges before it ranked them. Shown now on three servers: a question that was asked of all for 5 s was charged 93 to 98 where the field had spent 74.

Every server sees all pushes and vouches, and takes its own replies' part. But it told the others of its replies only when it wrote them, every 2 s.
So each took a new question for its own alone and charged it in full, and too much for some blocks after that.

A first fix had servers tell each other every 0.1 s, and that run was charged 74 or 75. We took what was left for a window of 0.1 s, and that was wrong.
Each server ended its blocks at times of its own, so two divided one cost by different weights. A question that was asked of one server, and up to 2 s later of another, was charged in full by the first and in part again by the second.

Now every server ends a block at the same multiples of 1.8 s on the wall clock, takes the spending and tells its replies then, and charges and writes 0.2 s later, when it has heard the rest.
A block that fills early is written uncharged, and its replies' part goes to the next of their questions.

`TestACostIsChargedOnceWheneverTheServersAreAsked` starts two servers and asks them at random times. `TestEachRecordIsNoticedOnceAndLongBeforeItIsWritten` now holds the blocks to those moments.
With blocks that end at each server's own times, it charges 150 for 100. On real processes the excess hides behind the vouches that follow a question's last reply, which nobody is charged:
ten short questions on servers that started 0.7 s apart were charged 45 of 46 before, and 36 of 43 after.
The first run above counts the field's cost only to the last query, though the question's vouches go on to the end of that block. So it gives from 65 of 65 to 94 of 74 by when it starts, and gave up to 75 of 65 before. None is above what had been spent by the block's end.

Cost: none. A crash still loses 2 s, and there is one message to each server a block, in place of twenty. Clocks that differ blur the division by as much.

Dropped: correcting the charge one block later, or having one server divide for all. Neither does anything for a question that is not asked again.
