# Publishing to SCADA

## The problem

Operators watch their SCADA system, and nothing carried Bracket's replies into it. A three-line bridge from `watch --json` to Modbus worked,
but a register keeps its last value for ever. Whatever failed, the control room would have gone on seeing a good number.

## What decides

`publish/board` stores no "good" flag. It stores the servers' last word with two times, and each read judges them against the clock:

- The reply is overdue by the servers' own rule, `Standing.OverdueAfter`, counted from when **our request was sent** less the age that the server gave.
  A slow link, or a pause between the arrival and the storing, can then only make it older.
- The word itself lasts 5 s. Without that, a question that is asked once a minute, and is removed during an outage, would show for a minute.

A timer that blanks old points was the other design. After a pause, a waiting Modbus request races with that timer. With the real programs, a request
that waited through a SIGSTOP of 7 s got NaN and `no_server`.

Polls go to whichever server responds first, so one that lags could bring back an answer after a refusal. A round that is certainly earlier is ignored.
Taking only rounds that are certainly later was rejected on paper: a publisher that started during a slow question's round would have ignored that round, for a whole period.

The simulation has stalls, cuts, delays of 8 s, pauses, lagging servers, removed and changed questions, revoked tokens and vanishing groups. A master reads the registers at every step.
Five planted bugs are caught: four by seed 0, and a lease of an hour by seed 7.

## Choices

| question | chosen | why not the other |
| --- | --- | --- |
| Where replies come from | Poll the standing questions | `Watch` would ask again, at a field cost, and has no `pending` or `holds`. |
| A refusal's interval | NaN | It is true, but a master that ignores the state would take it for an answer. |
| Which NaN | `FFFF FFFF` | `7FC0 0000` with its words swapped is 4.6e-41, which shows as a good zero. |
| Half a block | Refuse a read that cuts low and high | Refusing all but whole blocks would shut out masters that read the state as a tag of its own. It also refuses the usual mistake of counting from 1, as mbpoll did at once. |
| 10,000 points | A column `unit_id` | One unit has room for 8,192 blocks of eight. A block of six would have had to pack its state, cause and heartbeat. |
| A missing question | An error at the start, and `no_question` later | A missing group is only a warning, or an error under `--check`, since groups come and go with switching. |
| A changed question | Follow the name | Raising a limit is routine, and a pinned text would not survive a restart. MQTT's messages carry the query. |
| MQTT's QoS | 0, with a round trip before each 1,000 messages | QoS 1 is queued for subscribers that are away. Without the round trip, a stalled broker's socket fills with messages for later. |

The round trip is an UNSUBSCRIBE, since an acknowledged "alive" message would itself be queued. One batch can still be caught in a broker that stalls just then, so each message has `expires_ms`.

## Measured

Three TLS servers, Mosquitto, a Python master and the publisher shared four cores of a machine whose load was 25 to 80. Each figure is one run of 10 s.
The questions were answered from their sensors' limits. The master read 15 blocks a request.

| points | start | median scan | publisher's cores | memory | servers' cores, before and during |
| --- | --- | --- | --- | --- | --- |
| 1,000 groups of one question | 0.09 s | 3.7 ms | 0.12 | 37 MB | 0.55, 0.56 |
| 10,000 groups of ten | 0.30 s | 40 ms | 0.80 | 58 MB | 0.54, 0.64 |
| the same without MQTT | 0.26 s | 37 ms | 0.41 | 48 MB | 0.56, 0.67 |
| 1,000 questions, each every 5 s | 0.11 s | 4.0 ms | 0.18 | 43 MB | 0.47, 0.48 |
| 10,000 such questions, a list of 4 MB | 0.56 s | 40 ms | 0.92 | 108 MB | 0.69, 0.81 |

At 10,000 points each server was paused for 6 s in turn, and none of 630,000 blocks read meanwhile was unknown. The oldest was 2.2 s old.
Through those pauses, one of the publisher and one of the broker, none of 460,129 messages had expired when it reached a subscriber.
Three polls in four bring nothing new. A server that sent only changes would save their decoding, but this is on no query's path.

## Wrong guesses

- The test of a broker's outage first waited for another publisher to give up on the paused servers, as a sign that the replies were overdue. That took 2 s, so the replies were 2.5 s old and rightly still good. It now waits until the publisher's own registers say `no_server`.
- `variants` found no misreading among 65 forms of the file. An address of `1,200` or `1.200` is refused by name, and not guessed.

## What remains

A virtual machine whose clock stands still while it is paused cannot know that time has passed. It shows its old replies until its next poll, or for 5 s if no server replies.
Having each read wait for a poll of its own would end that, but a scan of 10,000 points is 667 reads.
