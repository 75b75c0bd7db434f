# What a pushed source must prove or state

## The problem

Eight forms of wrong answer were left in MQTT, Sparkplug and the feed. In each, a sound run and a faulty one have the same bytes, and the station guessed between them.
Every form was shown on real processes at d92c87f0. The cases are in `known/mended`.

## Where each doubt is settled

A need in the inventory refuses a row before it can do harm, and lets stored rows work until the level is raised. But it costs every such source a statement, even if the doubt never arises.
A doubt at the station costs sound equipment nothing unless it really sends the ambiguous bytes. But it applies from the upgrade on, so it needs a remedy that an old release takes too.

| form | settled by | remedy that needs no `assume` |
| --- | --- | --- |
| No timestamp on a topic | a need: `time=`, or `prompt_delivery` | `time=` |
| No timestamps on metrics | a need: `stamps=use`, or `prompt_delivery` | `stamps=use` |
| A place in a list | a need: a name, or `fixed_places` | a name |
| A numeric quality | the station | `good=` |
| Equal timestamps | the station, or `in_order` | milliseconds |
| A padded age | the station, or `in_order` | `margin_ms` |
| A shared key | the station, or `shared_key` | a key for each |
| An unanswered roll call | the station, or `own_broker` | a second connection |
| A control with alias 0 | the station, or `standard_controls` | aliases from 1 |

**Sparkplug has a need** although most nodes stamp their metrics. A doubt at the station would have blinded every node that does not, such as the guide's own Tahu example, with no remedy before the level is raised.
`stamps=use` was already the default's unwritten name, so old servers parse it. A new word would have needed a level.

**The feed has none.** Most programs give no ages, and are sound. A need would have made all of them state something that says nothing of them.

## Details, and what failed

**Qualities.** Even 192 is ambiguous: it is good in classic OPC, and invalid in IEC 104. So `codes.go` went whole, with what it remembered of each broker. A numeric `q` is still taken for reactive power, since most meters that send one mean that.

**Equal timestamps.** The first plan took the value back. That makes a bad sample, which lasts its period. A doubt makes no sample, so the next second's first value is sampled at once, and it still stretches a false limit.
The first version compared only values that had been used. A new search, `TestValuesWithOneTimestampNeverGoBackwards`, failed at seed 67200568: the newer value had been taken for a retained one.

**Padded ages.** Two values whose dates overlap are now ordered by their ages only if their margins agree to within 100 ms. A program with batches or a varying lag needs `margin_ms` or `in_order`.
Doubting every overlap would never answer a program with a steady lag, which the contract allows. So one form remains on trust: no `margin_ms`, out of order, and a padded age that equals the next line's true one.

**A birth that overtakes data.** The rule that [was left out before](../bugs/bug-r3-new-birth-overtakes-data-within-a-tick.md) is now in. With coarse clocks the default seeds give 9,609 answers of 44,490, where they gave 9,962 of 44,429.

**Alias 0.** A birth used to award the alias for good, and so did a `true` from a node that gives no births. Both were guesses. Only a number that differs from `bdSeq` still proves it, for that life.

**Roll calls.** The first plan made only the broker that had not answered unknown. Its twin is sampled as soon as its first value comes, so both could stand for a period. Now both are unknown, once the other has had a value. A broker that refused is called again every two minutes.

**Mount points.** Mosquitto 2.0.20 gave no wrong answer: listeners with one topic name are taken for twins, which `own_broker` undoes. 2.0.11 leaves the mount point on each topic. With the sources `u` and `a/u` under `a/`, a 300 was answered as 200.
Waiting for a stray topic to show that would have left the first messages wrong. So a topic that ends with another of the connection's is dropped until any other message has come under its own name.

**One sample from one message.** Nothing was wrong. All the values of a message reach the sampler before it samples. 118 exact sums of four restless loads were all 1,000, at d92c87f0 too.

**A find of the search.** At seed 67200307 of `TestConformingNodesStayTrue`, a birth was held up and its data came under new aliases. The station doubted that data, but let a metric's old value stand since no alias seemed to change it. Any change by alias now takes a doubted device's values back.

## The searches

All 21 searches of feeding ran the 2,000 seeds from 67200000, except that those of edits and jumps take a tenth and a third of them. The two finds above came from the first half of that range, and the searches with a broker were then run again from its start.

| seeds | what they showed |
| --- | --- |
| 9 | A Sparkplug loss that left no gap, which cannot be seen. |
| 67201476 | A copy of a birth in place of a lost one, which is of that kind. The judge does not name it so. It fails without these changes too. |
| 67200584, 67200697, 67201306 | A refusal just after a birth. The first passes without these changes. |

**A regression on the way.** The rule for mount points first dropped retained messages too, and blamed a renaming broker for every silent topic. A test of `bracket check` showed it, since its topic `kept` ends with its topic `t`.
