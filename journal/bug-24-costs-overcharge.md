# `costs` charged a new question more than the field had spent

Suspected in an earlier round, when a test had to wait for more charges before it ranked them. Shown now on three servers: a question that was asked of all for 5 s was charged 93 to 98 where the field had spent 74.

Every server sees all pushes and vouches, and takes its own replies' part. But it told the others of its replies only when it wrote them, every 2 s.
So each took a new question for its own alone and charged it in full, and too much for some blocks after that.

Servers now tell each other every 0.1 s, and the same run is charged 74 or 75. What was asked in the last 0.1 s can still be charged twice.

`TestTheServersChargesAddUp` now holds from the first block, where it used to look only at the twentieth. `TestEachRecordIsNoticedOnceAndLongBeforeItIsWritten` covers the timing.

Cost: up to ten small messages a second to each other server, in place of one in 2 s, and one more pass over each block.

Dropped: correcting the charge one block later, which does nothing for a question that is not asked again, and holding records back, which doubles what a crash loses.
