# IEC 104 on the ledger

## The problem

The driver had been mended three times for one kind of fault: a reply that is older than its reading ([first](../bugs/bug-15-old-rtu-reply.md), [later](../bugs/bug-new-restarted-interrogations.md)). Three forms were left.

- An RTU that numbers no reply answered after `--wait`. A silence had ended the doubt, so a 7 s old value was called 1 s old.
- A gateway lost one interrogation in each of two overlaps. It was then guessed to restart them, and gave an old value at the third.
- Another master read the same point with `ask=read`.

Nothing was stored either, so a restart or a `bracket check` forgot what was owed. A seeded test with late and lost replies, restarts and checks got an old value from that driver in 22 of 48 runs. It gets none now.

## The rule

Each request is a debt in [the ledger that Modbus uses](one-ledger-of-owed-replies.md). An IEC 104 reply names its points, so it need not be matched to its exact request.
It is enough that the earliest debt which it fits belongs to the reading in hand. Another master's confirmation is a debt too. The hard part is how a lost debt ends.

| way to end a debt | verdict |
| --- | --- |
| A silence | This was the bug. |
| Never: with k owed, ask k+1 times | Safe, and kept as the last resort. But the k never shrinks, so each loss costs one more request in every later reading. |
| The reply's originator address | No proof alone. A gateway that stamps the latest request's number on a late reply sends the same bytes as an RTU that lost one request and answered the next. |
| A read as a marker for an interrogation | Rejected. An RTU may serve a read ahead of a running interrogation. |
| A refused marker, as for Modbus | Only if declared, by `refusals=queued`. A gateway can refuse by itself, at once. |
| **The termination of another group's interrogation** | Chosen. Its qualifier tells it from every earlier reply, whatever happens to numbers. Group 16 should usually be empty. |

Some RTUs serve no groups; the maintainers of iec104-python say so of theirs in its issue 61. Such an RTU mostly gives the number back. So there the number ends the debts,
but only after `--wait` in which no second reply has borne it. That is an assumption, and `docs/promises.md` states it. For a source with `ask=read` or a `group`, the whole station serves as a marker.

The guesses that went are "twice waited for in vain means that it restarts", "data that begins anew means a restart", "a termination within 100 ms is harmless", and every debt that ended by silence.

## What it costs

These are the time and the requests up to the next value, on the fake clock. The RTU replies in 0.1 s, and `--wait` is 5 s. A reading in no doubt takes one request, as before.

| RTU, and how it is asked | first connection | later connection | after one lost reply |
| --- | --- | --- | --- |
| before: no numbers | 5.1 s, 2 | 1.2 s, 2 | 5.2 s, 2 |
| before: numbers in all frames, interrogated | 5.0 s, 1 | 1.0 s, 1 | 5.2 s, 2 |
| before: numbers in all frames, read | 0.1 s, 1 | 0.1 s, 1 | 0.1 s, 1 |
| now: serves groups | 0.2 s, 2 | 0.2 s, 2 | 0.2 s, 2 |
| now: refuses groups, has numbers | 5.1 s, 3 | 0.2 s, 3 | 5.1 s, 3 |
| now: refuses groups, no numbers, read | 5.1 s, 3 | 1.1 s, 3 | 0.3 s, 4 |
| now: refuses groups, no numbers, interrogated | 5.1 s, 3 | 1.1 s, 3 | 0.2 s, 3, **and one more request for good** |

The last row is the price of the rule. Behind a gateway that refused the markers itself, such an RTU owed too much after an hour's silence, and was not read again until someone acted.
Where the RTU itself refuses them, it gets almost only markers while it is silent, which keeps its debt small.

For the rest, the time between tries now doubles after three losses (`silence.go`). That ends no debt, so it cannot give an old value. It was first rejected on a guess of 20 requests for an hour, which was too high.

| silence | read again after | requests in each later reading |
| --- | --- | --- |
| 1 minute | 1 s | 5 |
| 10 minutes | 8 minutes | 10 |
| 1 hour | 7 minutes; before, never | 12 |
| 6 hours | 2.6 hours; before, never | 15 |

A reply to a check or to another master ends the pause at once. Events do not, since a gateway may send those for a dead RTU. The debts of several outages still add up, and about 60 are too many.
An RTU that has never replied is not paused, because nothing is known of its kind, and any other kind would return late for nothing.

## The search

`model_test.go` has 540 kinds of RTU: three ways to ask, six habits with numbers, six with groups, and five with confirmations and overlaps. A fault is a late, lost or refused reply,
a new connection with or without a repeated reply, another process taking over, or another master's request. The search runs the real `account` through every order of frames and faults.
After each history, three readings without faults must give a value, so refusing for ever does not pass.

```sh
go test ./internal/field/device/iec104 -run NoHistory -v -faults 3 -readings 2
```

For the first 360 kinds, that covered 39.4 million states in about four minutes on four cores. Bent back to each of four old rules, the account fails within two faults (`TestSearchFindsOldValuesUnderEachReplacedRule`).
With four faults it found three more ways to an old value. Each began with a late marker and a reply that no ledger listed, and all are fixed.
Since the last fix, all 540 kinds have passed with four faults and two readings, which takes half an hour on four cores.

The first version passed my own reasoning, and failed the search for 174 kinds. These were my wrong guesses.

| guess | what the search showed |
| --- | --- |
| A marker's reply cannot be repeated, since the next request acknowledges it | If the marker was late, that request has already left. Such replies are now counted, and as many are ignored on the next connection. |
| A repeated reply is harmless while nothing is taken | It is out of order, so it ended the debt of a marker, or of a request behind one. |
| What an RTU does with numbers can be learnt anew on each connection | Another master's read then paid our debt, and left us one behind. It is now stored. |
| A request that was never confirmed can wait for its confirmation for ever | It took another master's, whose interrogation then went unlisted. |
| When another confirmation overtakes ours, ours can be listed again once it comes | Meanwhile it was unlisted, and a later request took its confirmation. This needed four faults, and three had shown nothing. It is now listed again at once. |
| Markers that an unlisted reply has passed can be listed again in any order | Groups 16, 15, 16 came back as 16, 16, 15. The reply for 15 then ended the third debt, and the third reply a request's behind it. This needed four faults too. |

The model leaves out what cannot be told: another master's first read of an unnumbered point, and its interrogations where confirmations wait their turn.
It also leaves out a gateway that gives a termination the latest request's group, and an RTU that labels a group's data as the whole station's. The old driver sent no markers, so it was safer there.

## Two kinds of RTU that markers broke

Both were added to the model first, and failed there.

**One closes the connection at a group that it lacks.** Each new connection began with a marker, so it was never read. A lost connection is now stored as `Cut`, and readings begin without the marker until one has an outcome.
Counting the closing itself as a miss would let three faults of the link demote a good RTU, so a miss still needs a reply that came without the marker's help. Skipping the marker for just one try failed for 81 of 90 kinds, since a reading begins anew after it has listened.

**One terminates every group as the whole station.** With two faults, 6 of its 90 kinds gave an old value, and 72 no value. Until a marker has been served, a termination of the whole station now goes by the data before it.

| for one that follows no data | outcome |
| --- | --- |
| It ends the oldest debt, and counts as the marker's refusal | An RTU that ignores groups was then sent only markers, and gave no value. |
| It ends the oldest confirmed debt | This passed two faults, and gave old values with four. Another master's termination paid a marker's debt, whose own reply then passed for a later marker's. |
| It ends no debt while a group's is confirmed | The marker then timed out, and 90 kinds gave no value after one refusal. |
| The same, but it ends the wait for a marker | Chosen. |
