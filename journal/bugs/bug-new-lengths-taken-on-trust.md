# Lengths in logs and messages were taken on trust

**Found by** writing the fuzz tests of backups, the log and the servers' messages. Each fault showed on an input that we wrote as a seed. Fuzzing after the fixes found no more.

| input | what it did | fix | test |
| --- | --- | --- | --- |
| a message whose list claims four billion items | asked for that much memory, which ends the process | `peer.Decode` first sees that the value is whole | `FuzzMessages`, `FuzzPeerMessages` |
| a part of a snapshot, or its receipt, with a negative size | a panic | it is dropped | `FuzzMessages` |
| a log whose header claims a snapshot of terabytes | out of memory at each start | the file's size bounds it | `FuzzLogValues` |
| a log with an entry that makes no sense | a panic at each start | it counts as damage | `FuzzLogValues` |

None is likely: links have TLS or are on loopback, and the log's values have checksums. `FuzzRestore`, `FuzzDamagedLog` and `FuzzGreeting` found nothing.

**Cost.** Each message between servers is walked once more, off the engine's goroutine.

**Left.** Raft's own messages are not fuzzed. That library panics on a peer that lies, and servers trust each other.
