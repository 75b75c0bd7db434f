// Package cluster keeps the registry's replicated log among 1 to 9 servers. No query waits for it.
//
// A starting server cannot tell that its disk is old, and Raft loses committed entries if such a
// server votes. So a Raft identity, here called a seat, lives in memory and ends with its process.
// A server that finds a leader takes a new seat as a learner, and is promoted once it has caught up.
// Servers that find none found a new Raft group on the best of their disks. Its ballot is a number above every earlier group's.
// docs/replication.md gives the limits.
//
// Member holds all the decisions, with no I/O, clock or goroutine. Server runs one on a real disk
// and network.
//
// # Restarting
//
// The leader sends a heartbeat every 50 ms, and admits each server that starts. A learner is sent a snapshot of the registry, and its
// vote then moves from the dead seat to the new one. Its old log stays on the disk until the snapshot replaces it. A snapshot travels in
// parts, and goes on from where it stopped if the link breaks.
//
// Servers that find no leader each listen for 0.9 s, in case their disks are from before the cluster grew and so do not list every
// server. They listen for up to 3 s while a caller is still connecting. One that did not restart first waits 1 s for an election. A disk
// that ends before the entry which last gave its server a vote was put back, or is in a machine that has been replaced. A server that
// knows of its own removal never takes part. A server that is in --peers, but that the log has never listed, is waited for like a missing
// one.
//
// Servers whose disks are all empty wait until one of them has a permit, and no server with a log has called them for 0.9 s. The permit
// is the file may-found, which a server deletes before it stores any cluster's log.
//
// A founding goes like this:
//
//  1. The server with the best disk invites the others to a new group. Groups are put in order by a number, called their ballot.
//  2. Each of them leaves its seat for one in the new group, and records on its disk that it will accept no older group. A server whose
//     disk takes over 2.5 s for that counts as missing.
//  3. The founder checks that they are all still there. From then on, no older group can commit.
//  4. The founder replays its log out of readers' sight, and the result becomes the group's first snapshot.
//  5. The founder stands for election at a higher epoch, which is at least the Unix time in milliseconds.
//
// If the servers' --peers differ, each may be talking to a different copy of one disk. So a leader that hears a second copy marks it as
// unsound, and a server that has heard the other copy lead founds nothing with its own.
//
// # Generations
//
// The log gives each start of a server its identity, and marks each renewal of the evidence. A renewal follows each of these, for the
// reason given:
//
//   - A founding: A majority may have restarted.
//   - 2 s in which the leader's replica has heard no majority: It may be that no majority has kept its evidence.
//   - Word from a field process of a higher generation: The disks were lost or put back, and the wall clocks are behind.
//   - A disk or a witness that shows an epoch of another group, which is not below the generation: This group was founded on old disks,
//     with a wall clock that was behind an earlier founder's.
//
// In the last case, the leader renews before it admits the server with that disk, so no server ever goes back to a lower generation.
// Until then, two groups may have generations with the same number. That is why servers share evidence only within their own group.
//
// A founding takes its epoch from the wall clock, so that two foundings on copies of the same disks are in order. A clock that was once
// ahead leaves the epochs above it. If they lead by between 4 s and 37 hours, foundings follow a slower clock, of about four epochs a
// second, until the wall clock catches up. That adds 4 s to a lead of up to 13 minutes, and 9 minutes to a longer one.
//
// A new generation holds back its answers until a field process has been heard, or for 1 s, so that the field can tell of a higher one. A
// station could lie about that. If a witness bears it out, or it is not ahead of the wall clock, the servers pass it by just enough. Each
// step above any other claim is far longer than the last. False claims can force at most four steps between foundings, and cannot use the
// epochs up.
//
// # Full disks
//
// A server on a full disk can still found a group, rejoin one and elect a leader, as long as its log lacks no change to the registry or
// its members. It acknowledges the entries for those steps without writing them. That is safe because it is the same as writing them and
// later having the disk put back. It keeps its ballot, and the last such entry's index and term, in the name of an empty file,
// promised-N-INDEX-TERM. That file is always there, since a full disk may take no new one.
//
// Once a majority has stored a breach, a full disk does without it, as it does without the placement of partitions. Stations do not
// witness breaches, and the loss of one that was never committed sets no log aside. A change that was proposed just as a majority filled
// up can keep servers from rejoining until there is room.
//
// If a full disk keeps a sound server from rejoining, the leader steps down after 10 s, and the sound servers found a new group. A slow
// disk looks the same as a full one, so the leader waits longer if its own disk was slow at the founding. The wait also doubles with each
// group that is replaced within ten minutes of the last, up to 160 s.
package cluster
