# A gateway's retries, and three units that the ledger starved

## The problem

An independent test of [the ledger](one-ledger-of-owed-replies.md) found no wrong value in 14 fault runs, with 46,000 answers, 1,270 late replies and 610 lost ones.
The same checker caught 12 in two runs of the released build. But it found three healthy kinds of unit that were no longer read, and one assumption that ordinary equipment breaks.

| find | cause |
| --- | --- |
| One mistyped address makes a whole unit unknown, if the unit refuses by exception 4. | Some gateways tell of a timeout by 4, so it ended no debt. |
| A unit that turns a marker away as busy, or with a bad checksum, is read only once. | A fault that may pass never counted as an ignored marker, however often it came. |
| A meter that needs a pause between requests is mostly unknown. | The pause held only within a read, and waned below what the meter needed. |
| One stall behind a gateway that retries crosses values, in 18 of 18 trials. The released build does so too. | One request brought several replies. Gateways are often delivered with three retries. |

The search had missed the outages because it mended a line in only three ways, and stopped at the first value.

## Retries

A repeated request need not fail. The reply to its first copy comes during the gateway's wait for the second, so the station sees only a slow success.

| option | outcome |
| --- | --- |
| Owe extra copies only after a timeout that the station sees | Argued. It misses all 18 trials, in none of which a request failed. |
| Always owe every copy, with no clock | Argued. It is safe, but every steady read takes two requests, or four if markers are refused. |
| Owe one copy for each 200 ms that the reply took | Argued. A meter that is always slow would pay as above. |
| The same, for each 200 ms or 1.25 times the unit's quickest reply, whichever is longer | Chosen, and [later corrected](#a-distant-gateway). 0 of 18 trials crossed, with steady values, with moving ones, and with no second read. 81% of questions were answered, against 75% before. |
| Compare with the recent replies instead of the quickest | Argued. A spell in which every reply is slower than the timeout would become the norm, and cross values. |

Every copy is written down before the request leaves, and those that the gateway had no time to send are taken back when it replies.
So no wait ends a debt. A short time is only the proof that a copy was never sent. The price is a [new assumption](../../docs/promises.md#a-modbus-unit-has-one-master-and-replies-in-order) about the gateway's timeout.

The same proof settles exception 4. One that comes before any timeout is the unit's. A gateway that gives 4 at once, while its unit still works on the request,
sends the same bytes at the same times as the starved unit, so no rule can serve both. The scripted search had such a gateway, which now waits 200 ms first.

The rule is dear in two places, and `retries=0` removes both. A meter that went from no delay to 0.9 s for good, and gave no data for markers, was answered 21 times in 230, where it had been 221.
A device that closes on every other request and refuses markers took 1,867 requests in 80 s instead of 1,218, which overran its period.

Four things went wrong on the way:

- A new unit's first reply had nothing to be compared with. A meter that always takes 2.5 s owed six copies, and gave no answer in three periods. The first reply is now judged again when the second comes.
- A unit that was three replies behind stayed so while it got a new request for each old reply, and further stalls added up. The station now pauses when it sees an old reply.
- A value was dated by the start of its turn, so three slow markers made it seem 2.7 s older than it was. It is now dated by its own first request.
- A device that serves one request on each connection would owe four copies for every second request. After three such connections it is sent only one on each.

## A distant gateway

The rule of 1.25 times the quickest reply was wrong. The station's times include the link's round trip, and the gateway's timeout does not.
With a round trip of 600 ms and a timeout of 250 ms, three retries were counted as one, and values crossed. The search could not see it, since it is given the count of timeouts and has no clock.

The quickest time Q is the link's part plus the unit's part U, and the station knows only the sum. A request that meets k timeouts takes at least Q - U + k × max(200 ms, 1.25 U).
That is least where U is 160 ms, or all of Q if Q is smaller. So the station now subtracts whatever Q has above 160 ms, and owes a copy for each 200 ms that is left.
A test compares this with every split in steps of 20 ms, so no smaller count is safe under these assumptions.

| option | outcome |
| --- | --- |
| One copy for each 200 ms above Q | Argued. It counts too few, because the first copy's reply can come just after the timeout, so the unit's usual time is not spent again. |
| The worst split | Chosen. No value crossed in three stalls on each of four distant gateways. |
| Time the link by the TCP handshake | Argued. A proxy or tunnel near the station answers the handshake itself. |
| Let a source state its gateway's timeout | Not built. It would remove most of the cost below where the timeout is long. |

Nothing changes for a unit whose quickest reply is within 160 ms. For any other, a reply that is 40 ms slower than the quickest now owes a copy.
These are 300 reads of one steady register on a simulated clock, with reply times drawn evenly from each range, for one seed:

| reply time in ms | requests if markers are answered, before and after | values if every marker is ignored, before and after |
| --- | --- | --- |
| 60 to 160 | 302, 302 | 300, 300 |
| 300 to 330 | 302, 302 | 300, 300 |
| 300 to 360 | 302, 375 | 300, 28 |
| 600 to 700 | 302, 448 | 300, 14 |
| 600 to 900 | 408, 533 | 22, 7 |
| 2,500 to 2,700 | 302, 512 | 300, 10 |

A unit that answers or refuses markers gave all 300 values, at about the same cost either way. **One that ignores them all is now lost to much less jitter than before.**
With `retries=0`, every row gave 300 values, and jitter cost no request.

One assumption is left: the link is not quicker for the repeated request than it was for the quickest replies. A unit of 20 ms leaves at least 140 ms of room for that.

## What would mend a unit that ignores every marker

This is argued, and not built. Such a unit [takes two requests for each read](../../known/units-that-ignore-every-marker.case), because it starts with one unknown debt that nothing ends.
No wait can end it, since a unit that stays one reply behind sends the same bytes.

If the unit has only one block, the debt need not end. Once the unknown request is settled, every debt is for that block, so a reply has the right register and only its age is in doubt.
The station could take it, dated by the oldest request that it may answer. That is one request for each read, with values that count as a period older, and a second request only when a question needs a fresh one.
The ledger would have to know each debt's block and time. A unit with several blocks of one length would still need its operator's word that nothing is owed.

## The pause

The pause now holds between reads too. It grows by steps, and instead of waning it is tried one step shorter after 8, then 512, then 32,768 replies. Those trials wait 1 s instead of `--wait`.

The first version blamed the pause only for the block that had last given a value. The scripted search, given a unit that needs a pause, showed that its other block then starved.
It also showed that finding the pause again after each restart made too many debts for a unit that ignores markers, so the pause is stored.
Steps that doubled or grew by half were dropped for a table, since the latter took a meter of 800 ms past its period of a second.

**This is not wholly mended.** A meter that needs 300 ms and changes each second was run in ten phases. In six, nothing was refused after the first 21 s.
In four, the change fell between the read and its confirmation, and the third request had a fifth to a half of the exact questions refused.
Taking the second reply at its word would end that, but would let in a second master's value. With `masters=one`, none was refused in five phases, which included those four.

## One master

The second read of a change guards only against replies that the ledger does not know of. The search runs three of its four blocks without it.
So `masters=one` turns it off. These are six moving meters of 60 ms on one line, with a deadline of 1 s, in three runs each:

| build | exact sums refused |
| --- | --- |
| The released one | 0% |
| The default | 100% |
| `masters=one` | 0% |

## The searches

The search of the decisions now has a gateway that repeats requests. From every state between reads it mends the line with ten kinds of healthy unit, each of which must be read, and read again.
Where its refusals are proof, a mistyped address must not add to its debts. That found one more fault, four requests deep: a block that had once been missed failed again whenever a marker was ignored.

    go test ./internal/field/device/modbus -run TestNoBehaviour/retrying -search-depth 4
    go test ./internal/field/device/modbus -run TestNoBehaviour/retrying -search-retries 3

These visit 722,416 and 114,003 states, and find nothing. At its usual depth of three, the search fails on each of these rules: exception 4 never ends a debt, it always does,
a marker that meets passing faults is kept, and a request is owed once.

## A case that is gone

The test agreed that the case `gateway-with-no-sign-of-life` shows only [a stated assumption](../../docs/promises.md#a-source-with-no-heartbeat-reports-the-loss-of-its-device).
A gateway that serves a dead meter's last value sends the same bytes as a steady meter. The case was removed from `known/` and from the known issues.
