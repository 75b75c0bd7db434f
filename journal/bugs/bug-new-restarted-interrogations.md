# An RTU that confirmed more interrogations than it ended went unread

**Found by** the attempt to break the device fixes. Counting open interrogations had brought it in.

**How it showed.** An RTU that restarts an interrogation for another master was answered in 0% of queries. So were one that confirms twice, and one that passes on no termination but ours.

**Cause.** The count of open interrogations never returned to 0. Each termination was taken for an older master's, and the wait for the next was renewed by that master.

**Fix.** `iec104open.go` follows each subject's interrogations, whether or not one of ours is open.

- An RTU that ends an interrogation under our number gets a number in every request. That termination clears all that was confirmed before it, so such an RTU needs no waiting and no guess.
- For any other, the wait after an overlap ends by twice `--wait`. A queue would have shown two terminations in a row by then. After two such waits in vain the RTU is taken to
  restart its interrogations, unless it has ever shown a queue.

**Tests.** `iec104masters_test.go`. `TestRTUThatConfirmsMoreInterrogationsThanItEndsIsRead` has the three kinds, with each habit of numbering.
`TestGatewayThatQueuesAndSometimesLosesInterrogationsGivesNoOldValue` guards the other side, and also held on 1,500 seeds.

**Cost.** An RTU that restarts and numbers nothing is unknown for up to 10 s, twice in a process's life. In its first minute it was answered in 63% of queries, and then in 96%.

**What cannot be told.** Without numbers, "confirm, confirm, end" and then silence is both a restart and a queue that lost one. A gateway that loses one in each of its first two overlaps
is misjudged, and gives one old value at its third. An RTU that has shown a queue and also keeps ending too few is often unknown, which is the safe side.

**Rejected.** Waiting only a second after an overlap: a queue that is slower for once would give an old value. Asking again until the count is used up: the surplus never goes, so every read would cost double.

**A mistake on the way.** With a number in every request, a lost reply that turned up inside a later one passed as enclosed by it. An older test showed that once in some tens of runs.
An earlier number now raises the doubt, and data with our number drives out all other. `TestLostReplyThatComesInsideALaterOneIsNotTaken` shows it every time.

At first any wait in vain counted. On a further run of 900 seeds, one gateway lost two interrogations that overlapped nothing, and was misjudged. A wait now counts only if the next confirmation
came within twice the slowest reply, or after data (`TestGatewayThatLostInterrogationsBetweenOursIsNotTakenToRestartThem`).

## Four more, found by reading

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A slow gateway with no numbers gave a value from before the read, and could stay one behind | A request from before the connection was taken for ours, and a second of silence ended the doubt | The first reply is doubted for `--wait`, and on later connections for twice the slowest so far | `TestRequestFromBeforeTheConnectionIsNotTakenForOurs` |
| The same, for the first read of a second RTU behind a gateway | Interrogations were counted only once we had asked that RTU | All are counted, and a full queue of frames counts as a new connection | `TestInterrogationFromBeforeOurFirstOfAnRTUIsNotTakenForOurs` |
| Another master's older data, if its originator address was our next number | Numbers ran through all 255 | That of the latest confirmation is skipped | `TestNumberOfAnotherMastersOpenInterrogationIsNotUsed` |
| After a lost reply, an RTU with no numbers was never read again beside a master that asks within `--wait` | The silence never came | More replies than requests end that doubt after six times `--wait` | `TestRTUBesideABusyMasterIsReadAgainAfterALostReply` |

The first costs an RTU that gives no numbers back 4 s more for a process's first value, also in `bracket check`. With `ask=read` that includes lib60870,
and it is once for each RTU, not for each point (`TestOnlyTheFirstPointOfAnRTUWaitsInFullOnANewConnection`).

## A gateway that stamps the latest number

**Found by** the attempt to break these fixes. A gateway that queues, and keeps one variable for the originator address, gives another master's older data our number. A quarter of the replies were wrong.

**Partly fixed.** Two terminations in a row under our number show that habit. Such a gateway gets no more numbers, and its interrogations are counted (`TestNumberFromAGatewayThatGaveOneTwiceEndsNoDebt`).
Wrong replies in a process's first 90 s fell from 25 of 93 to 6 of 69. Beside so busy a master it is then refused most of the time, as a gateway with no numbers is.

**The first overlap, fixed.** That has the bytes of an RTU that restarts. So a termination with our number no longer ends an interrogation that was confirmed ahead of ours, and the next is awaited.
There is no wait once the RTU has given our number after a frame with another, or has twice been waited for in vain, or if its data begins anew with the same address.
`TestGatewayThatStampsTheLatestNumberGivesNoOldValue` failed on all 60 seeds before, and held on 1,500 after. See also `TestRestOfAnotherMastersReplyUnderOurNumberIsNotTaken`.
It costs an RTU that restarts and gives numbers back up to 10 s, twice in a process's life.

**A new connection, fixed.** Three runs in six still had wrong replies. An interrogation that was confirmed before the station connected is not counted, and its reply has every byte of a sound first one.
The station now listens after a connection's first numbered reply, for as long as with no numbers. If another interrogation ends meanwhile, it counts one more as open and asks again.
The same test now connects at a random moment, which failed on 4 of 60 seeds before. The case then held in all of 8 runs, as did a variant that aims at that moment and had failed twice in two.

**Cost.** An RTU that gives numbers back has a process's first value after `--wait`, also in `bracket check`, and that of a later connection after twice its slowest reply.
A slow one beside a busy master can take about three times `--wait`.

| tried | result |
| --- | --- |
| Doubting the first reply as one with no number | Sound RTUs were never read, since such a doubt ends only by a number |
| Keeping it for `--wait`, unless any frame follows | An RTU beside a master that asks each 4.3 s was never read |
| Counting every termination while listening | A quick, healthy RTU whose SCADA asks each 5 s was answered in 73% of its early queries. So one within 100 ms of its confirmation is excused, if ours came as soon |

**What cannot be told.** With `ask=read`, such a gateway's reply to another master is byte for byte ours. An old interrogation can also pass if two in a row end within 100 ms of the next one's confirmation,
or if the gateway loses one in each of its first two overlaps.

## Two more

| found by | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| reading | Beside two other masters, a read gave a value from 1.2 s before it | Only the latest confirmation's originator address was skipped | Those of the latest 32 are | `TestNumbersOfSeveralMastersOpenInterrogationsAreNotUsed` |
| the attempt to break the last device fixes | An RTU that gives the number back in its data alone was never read | The data made numbers required, and the termination had none | Data that all has our number is enough from such an RTU | `TestRTUThatNumbersOnlyItsDataIsRead` |
