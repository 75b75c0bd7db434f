# Telling a Sparkplug birth from a copy

A node's birth is the only message that a station takes out of sequence. If an old one comes again just before the node's message 1, that message vouches for the old values and is read by the old aliases.

We had mended this twice. First we held back the copy's values, but the next message renewed them. Then we refused a birth that gave any metric an earlier timestamp with another value or alias.
A tester broke that in both directions. A null or a missing metric left nothing to contradict, so a copy brought back a replaced value. And an honest birth with one old timestamp and a new alias was refused for good, which blinded its whole node.

A node may be born with any values and aliases, so comparing them was the wrong question.

## The rule

A message is **news** if its newest timestamp is later than any that its node has sent. No copy of a message that we have seen can be news. Only news shows that a life has begun:

- A birth that is news counts at once.
- Any other birth waits for the next news. If no other life can have sent that number, the sequence has really begun again, and the birth counts. Otherwise the station asks for a birth.

The station follows the numbers even while it refuses a node, so the birth that it asks for can be proven. A device's birth takes a number in the sequence, so the next news in sequence proves it.

| option | why, or why not |
| --- | --- |
| Remember bad values too, and pass over historical ones. | It mends two symptoms, and leaves the outage after a new alias. |
| Order births by `bdSeq`. | A birth that is asked for keeps its `bdSeq`, and a restart may reset it. |
| Refuse a birth that we have seen before. | A steady node's true births can be equal byte for byte. |
| Refuse every birth that is no news. | A node that stamps each metric with its last change would never be read again. |
| Believe any birth that follows our request. | A node may ignore the request, and a copy may come meanwhile. |
| News, from the birth or from the sequence. | Chosen, and the only one built. |

## Measurements

The simulation gained two tests. In both, a node is born with nulls or missing metrics, and copies of its earlier births follow at once. In the second, true births also stamp one metric or all of them long ago. Each row is seeds 1 to 150.

| test | failed seeds, old rule | new rule | answers, old rule | new rule |
| --- | --- | --- | --- | --- |
| Copies of births | 104 | 0 | 13,721 of 46,325 | 12,895 of 46,378 |
| Births with old timestamps | 82, mostly nodes that stayed blind | 0 | 9,244 of 48,771 | 11,149 of 44,387 |
| The earlier test of brokers | 0 | 0 | 13,850 of 51,019 | 13,844 of 51,018 |
| The same with skewed clocks | 0 | 0 | 11,695 of 44,034 | 11,695 of 44,034 |

A birth with no new timestamp now costs the wait for one message. The first such birth of a node, or the first after a lost connection, costs a request and a second wait too. With `rebirth=wait`, it costs the wait for another birth.

## Wrong guesses

The first version failed 9 of those 300 new runs.

- **A sequence that begins again proves the birth.** It proves only that there was one. In three seeds the true birth was lost and a copy stood in for it. So if a node's last birth was news, one that is not now always needs a request.
- **Equal births are interchangeable.** They must usually be, or two stations that both ask would keep each other in doubt. But in six seeds a gateway's equal births were followed by different births of its device. That now puts the node in doubt.

## What no rule can close

In seed 1787 with skew, the station gets a true birth and then a true message 1, both of them news. Between them the broker lost a message 1 and a second birth.
A node that ignored our request and had no change to report would send the same bytes, so any rule that refuses here also blinds that node. It is now a [known issue](../../docs/known-issues.md).

Seeds 1000 to 1999 of all four tests gave 14 failures: that one, nine with copies, and four with old timestamps. We traced each. In every one the broker lost a birth, and the numbers that arrived had no gap.
In eight of them a copy filled the place of the lost birth. Comparing values could catch some of those, but only by refusing honest births again.

## Three copies that still passed

A tester found three more. Each now has a unit test that fails on the earlier code.

Two came from letting equal births stand for each other. That outlasted the node's death, so a copy revived a dead node. It also ignored values with no timestamp, so births of 10 and 90 were equal.
A death now clears the digest, and the digest covers every value. We kept the shortcut itself, since two stations that both ask still need it.

The third showed that "no copy can be news" was false. We left a timestamp in the future out of a node's latest date, so that one wild stamp could not blind it. When a copy came, that stamp was no longer ahead, and was the latest.

| option | why, or why not |
| --- | --- |
| Count future stamps in the latest date. | After one wild stamp, nothing is ever news. |
| Remember each future stamp. | There is no bound on their number. |
| Remember the span from the first to the last, and let no stamp in it make news. | One stamp a little ahead and one wild stamp blind the node for good. |
| The same, for births only. | Chosen, and the only one built. At worst a true birth is no news, and data proves it like any other. |

Two things remain, and both are known issues with a case:

- A copy of a *data* message that was stamped ahead can still become news. It misplaces the sequence, so that a copy of a birth can then be proven.
- A gateway whose births are no news, and which has 255 devices or more, uses up every number before its first news. None of its later births can be proven. Not counting devices' births would end that, but would believe some copies.
