# A Raft identity for each process

**Problem.** A server may restart with a wiped or rewound disk and cannot tell. If it votes under its old identity, it can
elect a lagging server and lose committed entries. After a blackout every server is in that position.

**Options**, weighed on paper except for the one built:

| option | verdict |
| --- | --- |
| Keep the identity, and withhold the vote until caught up | The leader remembers how far that identity had got, and sends a commit index beyond its log. Old votes and acknowledgements may still be in flight. |
| New identity; add it as a voter, then remove the old | For a while one server has two votes, and a majority of votes is no longer plainly a majority of servers. |
| New identity; swap the two in one joint change | Chosen. One vote a server at all times, which is the whole fencing argument. |

An identity that never restarts needs no stored vote or term. So elections wait for no disk, and only acknowledgements of
entries are held back. The price is a full snapshot at each restart.

**Founding takes two rounds.** My first sketch had one, as in Paxos. But a guest must be free to give up and rejoin an older
group, or one dead founder strands it. Then the founder may collect promises that never held together, and write a log that
outranks a group which is still committing. A second round proves that they did hold together.

**Epochs** are Raft terms. Putting the generation in the high bits of 21 would leave about a thousand of each. A gap at each
founding (64, or 1,024 with a server missing) spends them only as needed.

## What the simulation found

The first 3,000 seeds passed, which proved little. With nine bugs planted one at a time, 500 seeds caught five, three needed
the scripted tests, and one (ordering logs without their generation) passed everything and got a test of its own. The faults
seldom lasted the 5 s that a founding without a member needs. With a fault added that forces one and then strikes in the middle
of it, 6 of 4,000 seeds failed:

- One was a bug. A server that had missed the addition of the present leader never wrote to it, and so never rejoined. The leader
  now calls absent servers, and gives its address.
- Five reused or lowered an epoch: a disk was rewound to before a generation that its fellow founder had missed. I had meant to
  exclude that case and had got the condition wrong. It is not fixed, and cannot be among servers with no trusted clock, since the
  two disks are exactly as if that generation had never been. The simulation now avoids it, and the manual lists it as a limit.

After that, 12,000 seeds passed. A test on real sockets hung because a draining leader kept choosing a successor that was draining too. Each is now asked once.
