# Founding is an act, and stations witness the registry

**The problem.** Servers forgot what had been confirmed, and then gave exact, wrong answers. Three servers that booted on empty folders read
their first `--inventory` again, and answered [10, 10] for a sum of 30. So did two disks of three that had been put back, beside a station that had
been reading all three sensors a moment before.

**Our wrong guess.** [Bug 9](../bugs/bug-09-emptied-and-superseded-disks.md) and [bug 22](../bugs/bug-22-version-falls.md) both end by proving that this cannot be mended: the same state and
the same messages must lead to the same act. The proof is right, and we drew the wrong lesson from it. We may change the state, by having an
operator mark the first day. We may also change the messages, by having stations remember. What is left of the proof is now a
[stated assumption](../../docs/promises.md#a-current-disk-or-an-informed-station-is-in-reach).

## Empty disks

| option | verdict |
| --- | --- |
| A flag, or a mark in the credentials | It outlives the disk, so it is still there on the day that the volume is not mounted. |
| A file in every server's folder, deleted once the server is ready | The first sketch. It takes a command on every machine, and a server that dies before it is ready keeps its permit. |
| **A file in one server's folder, deleted before any log is stored** | Chosen. A new cluster needs all its servers to be empty anyway, so one permit is enough. The others say that they cannot found, and accept its invitation. |

A waiting server looks for the file ten times a second, so the step that its log names works with no restart.
Servers without credentials are trials on loopback, and still found unasked.

## Old disks

**Where the decision lives.** The sketch judged witnesses in the server's engine, and only stopped it from answering. That leaves the stale group
in charge. A sound disk that returns with a change which was in force, but not confirmed, would join that group and set its own log aside, and the site would then be stuck for good.
So the judgment is in `cluster.Member`. A log that a witness contradicts cannot found, its group dissolves, and the witnesses ride in every seek.
The disk that has the change then wins by the ordinary rules, and a station need reach only one server.

**Who signs.** An unsigned claim would let one broken station stop the site.

| option | verdict |
| --- | --- |
| A secret key in the log, and a 16-byte code | The smallest. But an image from just before the upgrade, which is when people take images, has no key to check with. |
| A key derived from the first administrator's token | That token can be replaced, and its hash then goes into backups. |
| **The server's own certificate** | Chosen. Any disk of the site can check it, and revoking a stolen server voids what it signed. A link carries the certificate once. |

**How a rollback is accepted.** Deleting the stations' files takes a visit to each. Waiving only the witnesses that have been heard lets a station
that was away stop the site again a week later. A counter of rollbacks fails when one image is put back twice, since both times count from the same number.
So the log records an epoch below which all witnesses are void. It is the wall clock, or above every witness heard if that is higher.
It gets into the log by a founding, which needed no new kind of entry.

**Unconfirmed changes.** A stale group can give a new station a witness of its own changes, and then give way to a disk with confirmed ones. That
ended unaided before, and must still. So a witness yields as a disk would: changes that were never confirmed lose to others that were confirmed since.

**After a restore**, the lost disks are of another cluster, so no position can be compared. The witness names the cluster that its own supersedes. Bug 9 taught
that a rehearsed restore must not stop the real site, so such a witness does not count against a group that was already running.

**Waiting for stations.** We weighed waiting until every station in the inventory had been heard. A large site always has one that is dead, so every blackout would pay the whole wait.
A majority already waits 5.9 s for a missing server. It now waits 2 s more, but only while no station has shown a witness. That covers the 7.6 s in which an idle process
pings, gives its link up and dials again.

## Mistakes on the way

- A server first remembered every witness that it signed. A lone old disk with no station at all could then have stopped the majority that it ought to give way to. It now remembers only those that it has handed out.
- Queries were checked only as they were let in. One that was already waiting when the witness came would have been answered from the old inventory, so replies are checked too.
- A group's first snapshot holds its founder's uncommitted entries. A witness made from that could name a change that a sound blackout loses. None is made until the group has committed.
- In the first simulation 33 of 40 runs ended stuck, waiting for an operator, and so tested little after their first rounds. The operator now acts every fourth round.

## Checks

`TestChaosWithWitnesses` empties and puts back any disks of one to five servers, beside stations that are cut off from any of them. Its check follows the changes
themselves, and never reads a witness. `TestWitnessesNeverStopSoundDisks` has every other fault, and no operator.

| search | result |
| --- | --- |
| Old and emptied disks, with witnesses ignored as before | 31 of 40 seeds served without a change that a station in reach had seen. This is now a planted bug. |
| The same, with witnesses | 5,000 new seeds passed, from 700,000 on. Of their 15,000 spells of faults, 8,843 ended unaided, 5,816 needed a rollback because no disk had all that the stations saw, and 341 a founding. |
| Sound disks | 5,000 new seeds passed, and no witness stopped the newest group. |

These drive the real `Member`, and a model of the station. The link, the file and the signatures have tests of their own.

## Cost

Three servers and a station ran over TLS on one busy machine. All were killed and started together. The two builds took turns, three times each.

| after a blackout with sound disks | before | after |
| --- | --- | --- |
| All three return: seconds to the first answer | 2.12, 2.13, 2.40 | 2.09, 2.21, 2.35 |
| Two return | 6.27, 6.29, 6.35 | 6.19, 6.23, 6.24 |
| Two return, and no station: seconds until ready | 6.26, 6.32, 6.34 | 8.22, 8.27, 8.28 |

A change of the registry cost the station 0.9 kB over its three links in two runs, and 2.5 kB in the third. Nothing is sent between changes, and no device is read.

## What an independent check found

**A new key voided the witness.** A witness was signed only when the registry changed. The revocation of a server's key is such a change, but the server signed it with that very key,
if the new one had not arrived. It then handed out a witness that every server would ignore, and an old disk answered 10 for 30 beside its station.
`bracket credentials replace` alone did this in 4 of 19 runs. We had listed "revoking a server voids what it signed" as a gain, and never asked who would sign again.

Signing again when the server's own key changes would mend only the lone server. In a cluster, the revoked server may never return, and the others saw no need to offer a statement that the station already had.
So four times a second, each server checks its own witness, and one from each signer among those that its stations hold, and replaces any that is void.
The seeded search has no signatures, so `TestWitnessWhoseSignerIsRevokedIsSignedAgain` checks this on real servers.

**`old-disks-out-of-reach`.** The same check judged that this case shows only the stated assumption, so it has left the known issues.
