// Package lineage says how the servers' logs are related, and so which of them may lead. It has no I/O, and knows nothing of Raft.
//
// Old disks can found a group that lacks what an earlier one went on to do, so the logs of one cluster
// form a tree. Numbers cannot say which branch matters. A log's history can: it names the changes that the
// log holds, and the last that every server was known to have.
//
// # Which log is better
//
// The record of a confirmation is on every disk before the change is reported as confirmed. If a server was away, the leader adds that
// record once the server has caught up.
//
// When two logs meet, the first of these rules that applies says which is the better.
//
//  1. If one has been through a rollback that the other has not, the other's changes were given up, and count for nothing. The first is
//     better if it has any change that the other lacks.
//  2. If only one has confirmed changes that the other lacks, that one is better.
//  3. If one belongs to a lone server that the other lists, the other is better, once it has a majority. A server is lone until another
//     has joined it, and a member add by itself is not a confirmed change.
//  4. If only one is in a running group, that one is better.
//  5. If a majority of the disks hold a change or a rollback that one lacks, the other is better. If the logs list different servers, it
//     takes a majority of each list.
//  6. If one was founded on disks that knew nothing of the other's group, and only the other has changes of its own, the other is
//     better.
//  7. Otherwise the one with the higher ballot is better. That is the one that was founded later.
//
// A running group that loses by rule 1 or 2 stops serving, with the phase outranked, and is founded anew on the better log. A log that an
// earlier release wrote names no changes. It is dropped if the cluster has passed through its last change or plainly has all its content,
// and is otherwise kept.
//
// # Witnesses
//
// A witness is a signed note that a station keeps for the servers. It names the cluster, the group, the generation of evidence,
// the last rollback, the last committed change and the last confirmed one.
//
// A witness never stops a group that was founded on sound disks, because such a group has every committed change. The servers also ignore
// a witness in these cases:
//
//   - No server of this site signed it, or the one that did has been revoked. So a station cannot make a witness up, although on a site
//     without credentials it has only a checksum.
//     After a revocation, the connected stations get a new witness within about a second, from any server whose key is good.
//   - It is from before a bracket rollback, by which an operator accepted the loss. Logs and witnesses each name the last rollback that
//     they have been through, so this needs no clock.
//   - The changes that the log lacks were never confirmed, and the log has had others confirmed since.
//   - It belongs to another cluster, as it does after bracket found. The exception is a cluster into which this one's backup was
//     restored, directly or through other rebuilds. Its witness does count.
//   - It tells of a restore whose backup was made by this very group, which was therefore never lost. Disks that turn up after a loss
//     found a new group, so this needs no clock.
//     An earlier release's backup names no group, so only a cluster's first group can know it for its own. Any other restore counts as a
//     real one, unless it was declared a rehearsal.
//
// # Superseded servers
//
// A server is superseded when another cluster has plainly taken the place of its own. There are two such cases.
//
// A backup of this cluster was restored into the other. If the other's leader calls this server and lists it, this server is superseded
// for good. If it hears any other of that cluster's servers, it is superseded only for as long as it does. Hearing one has no effect if
// this server has a leader and the caller's place in its group has been filled, or if the two clusters share no server's number.
//
// This server founded a cluster alone, and the other cluster lists it. This applies only if it has had no restore, and no server has ever
// joined it. If the other's leader calls, this server is superseded for good, unless it has had a member add. In that case, or if it
// hears any other of that cluster's servers, it is superseded only while that lasts.
package lineage
