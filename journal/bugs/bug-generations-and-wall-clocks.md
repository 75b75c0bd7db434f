# Generations that fell, or were used twice, after old disks

**How it showed.** Seed 914,366 of the [breach search](bug-breaches-lost-to-old-disks-and-edits.md) used a report that was numbered below an acknowledged one.
The servers had restarted while a wall clock was an hour ahead, and their generation had followed it. Two of them later founded a group on old disks at the right time.
The third joined, which replaced the only record of the higher generation. A station's reports are numbered from the generation, and the ledger of breaches orders readings by those numbers.

**The kind.** A founding passed the epochs on the disks that took part. For every other disk, it trusted the wall clock to be later than that of any earlier founder.
One epoch from a clock that was ahead makes every right clock "behind", for as long as the error was.

**The wrong guess** was that a generation could only fall. While the clock is behind the disks, a founding's epoch is the disks' plus a constant.
Putting the same disks back therefore gives exactly the *same* generation again. The stations object only to a lower one, so a restarted station was given report numbers that had been used.
A server that had been cut off could also take the new group's streams of evidence for its own.

## The rule

A group's generation must be above every epoch that it learns another group has had. Groups are told apart by the random number that each draws at its founding.

- A leader admits no server until the generation has passed what that server's disk has from other groups.
- A witness names its group. A founding passes the witnesses that it has heard, and a leader passes those that come later.
- A replica ignores a peer of the same generation in another group.

| option | verdict |
| --- | --- |
| The server joins, and then asks for a higher generation. | It would answer in the low one meanwhile, and a crash after the snapshot would lose the number. Not built. |
| Take the disk's epoch as a claim, like a station's. | Claims may be lies, so each moves the epoch a thousand times further than the last, and few are allowed. A disk can be believed. Not built. |
| Add a large random gap at each founding, against repeats. | Epochs would run ahead of the clock, which is the only floor left after a total loss. Not built. |
| Drop the wall clock. | For the same reason, `version` would [fall after every total loss](bug-22-version-falls.md) with a silent field. Not built. |
| **The leader renews before it admits.** | Built. It stores nothing new, since the old log stays on the joining server's disk until then. |

## The search

`TestGenerationsRiseWhateverTheWallClocksSay` restarts most or all of the servers five times in each seed. Their clocks are right, or an hour or a year off in either direction, and their disks are current, old or empty.
The other servers are dead or cut off, and may crash as they join. In half of the seeds a starting server is shown a witness. In the rest, only a minority of the disks remembers.

| code | seeds that fail, of 60 |
| --- | --- |
| without any part of the rule | 28 |
| without the check before admitting | 9 |
| without passing the witnesses | 20 |
| without the group in the replicas' beats | 0; only `TestSameGenerationOfAnotherGroupIsNotHeard` shows that |
| with all of it | 0 |

It also passed 600 new seeds from 1,000. The breach search passed the 5,000 from 910,000, which include 914,366, and the main search passed 1,000 from 930,000.

## The cost

In simulation, a join that needs a higher generation took 215 ms, against 50 ms for a plain one. It costs an election, and the evidence is gathered afresh.
A plain restart costs nothing more. Each beat between servers and each witness is 9 bytes longer.

A full disk's note has a ballot and a term, but no group. So if a disk is full and has promised a higher ballot than that of the running group, each restart of its server causes a renewal.
A first version of the test demanded that it should not. That would take a new form of the note, and was not thought worth it.

## What is left

These are argued from the code.

- While old disks reach no current disk and no informed station, only the wall clock keeps the generation from falling. Nothing else could tell them.
- A witness that reaches the leader only after the founding leaves a repeated generation in use for one election.
- A full disk's note is taken for the running group's if the two groups have the same ballot, and its term is not above the leader's.
- Ballots still follow the wall clock. They choose between two diverged logs when no confirmed change and no witness does. A clock that was ahead can thus decide which of them is set aside for an operator.
