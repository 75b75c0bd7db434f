# A birth overtakes data within one tick of its node's clock

This bug [was fixed later](../field/what-a-pushed-source-must-state.md), by the first rule below.

**Found by** a search of new seeds: 43000402 of `TestConformingNodesWithCoarseClocksStayTrue`. It has not been tried with a real broker.

**How it showed:** Three metrics of one Sparkplug node were sampled with each other's values. The node's clock ticks every 400 ms, and the broker held up its `NDATA` topic.

| made at | message | stamped | delivered at |
| --- | --- | --- | --- |
| 10.318 s | the first birth | 10.0 s | never, since the station had not yet subscribed |
| 10.408 s | its data, number 1 | 10.4 s | 10.830 s |
| 10.468 s | a second birth, with other aliases | 10.4 s | 10.468 s |
| 10.612 s | its data, number 1 | 10.4 s | 10.830 s |

The station read the first life's data with the second life's aliases. The second number 1 then broke the sequence, and the values were withdrawn.

## Cause

A data message does not say which birth it follows. That is also why [a loss that leaves no gap](bug-r3-11-old-sparkplug-values.md) does harm, but here the broker dropped nothing that the station had subscribed to.
The station refuses data that is out of sequence, or stamped before the birth. This had the next number and the birth's own timestamp.

So a birth must overtake the message of the life before whose number comes next, and both must have one timestamp. If the aliases stay the same, a metric only goes back to an older value of that tick.
The wrong value stands until the new life's next message breaks the sequence, or for a heartbeat at most.

## What was tried

We doubted a node from any data with its birth's timestamp until a later timestamp came in sequence. That cured the seed, but was left out, since a sound node that reports a change in the tick of its birth sends the same bytes.

| sound equipment | without the rule | with it |
| --- | --- | --- |
| One change in the tick of the birth, then silence | answered | unknown until its next message |
| `TestMetricWithAliasZeroIsDoubtedOnlyOnce` | passes | fails: a node that obeys is unknown |
| Answers on the default seeds with coarse clocks | 9,962 of 44,429 | 9,698 of 44,427 |

A narrower rule doubted such data only if it was no news. It failed the same test, and did not cure the seed: the birth's metrics had old timestamps, so the data was news.

Left to try: doubt only the metrics that such data changes, and only if the birth's aliases are not known to be those of the life before.

## Tests

`TestKnownBugDataThatABirthOvertookWithinATickIsBelieved` shows it. The seed is an expected failure. The simulation names this form on other seeds too, and still fails on them.
