# With `framing=rtu`, one register's value was given as another's

The mechanism here was replaced by [one ledger of owed replies](../field/one-ledger-of-owed-replies.md).

**Found by** the two checks of the connectors.

**How it showed.** A register at 20 was answered as [400, 400]: after a network outage, with an adapter that echoes, after exception 5,
beside `bracket check`, and after a station's restart.

**Cause.** RTU frames have no number, so the first reply of a unit was taken for the latest request. The only defence was a rest after a
timeout, counted from the sending. It assumed that a reply comes within a fixed time, and that only a timeout leaves one outstanding.

**Fix.** `modbusbacklog.go` lists every request that has had no valid reply, across connections. A read is made only when its unit owes
no reply of that function. Otherwise the station first reads the same address of the other table. That reply, or its refusal, cannot be
mistaken, and comes after all that is owed. A line that is new to the process is taken to owe one reply for each unit. Echoes are skipped before they
are decoded, since for one address from 512 to 767 an echo begins with a reply whose checksum is right. Processes that share a device
folder take turns by a lock file, and get in step after each other.

For a unit that ignores the other table, a debt lapses after twice `--wait`, but only between two proofs that the network was passing.

**Rejected.** Getting in step by a read of another length needs neighbouring addresses to exist, and its refusal looks like any other.
Discarding input for `--wait` costs seconds at every damaged frame, and proves nothing after an outage.

**Tests.** `modbusserial_test.go`, with 30 seeded mixes of faults. `TestLateRTUReplyIsNotTakenForAnotherRegister` expected no value
while a reply was late. It now expects the true value or none, and adds delays of 12 and 17 s, which the old code got wrong.

**Cost.** One more request for each unit at a start, after a fault, and after another process's turn. A unit that ignores the other table is first
read 5 s later, and is unknown for up to 40 s after a lost reply, where it was 10 s. A master on another machine still cannot be told from the station itself.

## An ignored block starved its meter again

**Found by** the check of the fixes. A meter that is silent about addresses it lacks also ignores the read that gets in step. With one wrong address, its
healthy register was answered in 0 to 29% of queries.

**Cause.** When the debt lapsed, the ignored block was often asked first and made a new one. Nothing answered, so it never rested, and its longest rest
was in any case little more than one try costs.

**Fix.** `modbusignored.go` changes only who asks next, and no rule on which replies are trusted. A block that held others up lets them go first.
If it was ignored between two answers of its unit, and has not answered since the last such time or ever, it rests nine times what it cost.
`TestIgnoredBlockLeavesItsNeighbourMostOfASerialLine` shows it.

**Cost.** Such a block returns up to 6 minutes after it is mended. Each try still costs the unit up to 8 times `--wait`, since a late reply to it would pass for its neighbour's.

## A second master cannot be told

The station sends "unit 1, holding 0, one register", and next receives "unit 1, holding, 400" with a sound checksum. In one history that is its reply, and register 0 holds 400.
In the other, a master elsewhere asked for register 100 just before, the serial server passed that reply to every connection, and the station's own was lost to a collision.
A reply names no address, and a serial server need not pass one master's requests to another, so the bytes and their times are the same. Whatever answers the first
is wrong in the second, and that holds for any number of repeats. A reply that nobody asked for does show a stranger, and has the station get in step again,
but it cannot vouch for the replies before it. `known/second-master.case` shows it.

## Several replies owed to an earlier process

**Found by** reading the fix, as a lead. Three checks that were killed while a meter was slow, and then a station's start, gave 400 for 20.

**Cause.** A new process took each unit to owe one reply. With three owed, the second passed for that of the read that gets in step, and the third for a value.
No fixed allowance is enough, and no reply shows how many follow.

**Fix.** The holder of the line's lock writes its backlog beside the lock before each request and after each reply (`modbusowed.go`), and the next holder goes on from it.
`TestRestartWithSeveralRepliesOutstandingCrossesNone` tries every order of up to five.

The lock was named by the address as written, so a host's name and its IP address made two masters of one machine. It is now named by what the address
resolves to, which `TestTwoNamesOfASerialServerTakeTurns` shows.

**Cost.** Two small writes a request, which are not synced, and a lookup of the name for each connection. A unit that ignores the other table is unknown
for up to 8 times `--wait` after a restart that cut a read short, as after any lost reply.

**Rejected.** Waiting `--wait` after each change of holder would cost 5 s at every turn of a check.
