# Servers that are stopped for 40 ms in every 100

## The problem

With each of three servers stopped like that, `day` was not valid at d92c87f0. Queries of 200 ms were refused, and field cost stayed high for about 15 s after the last stop.

The evidence for such a query can take 105 ms with no stop at all. It then passes two servers, each of which may be stopped. So a few are bound to come after 173 ms, when the engine's time ends.
But a replay with the same pauses refused only 3 of 11,426. It has no lag, and its caller leaves a silent server after 30 ms. That pointed at the desk and the client.

## The changes

Each row is a pair of runs side by side, on real processes: `day` with 30,000 sensors and 1,500 queries a second, on a busy machine. Cells count the refusals among about 16,900 queries of 200 ms.

| what was wrong | change | before | after |
| --- | --- | --- | --- |
| A stop looks like a lag, for which the desk kept back up to 40 ms. A caller that holds an interim refusal cannot be late, so that only cost it answers. | For such a caller the time becomes overtime. | 154 | 73 |
| The Go client takes 30 ms or more to find a server silent. With an interim refusal in hand, it asked no other. | At 153 and 163 ms it asks another, if it has heard nothing for 10 ms. | 91 | 30 |

A client whose own timer is late makes no such try, since it may only have failed to read. A `too_slow` refusal no longer ends the race while the other server still has the query.

**The lingering cost was vouches.** A round that has lost time tells its stations to vouch sooner, so they vouch again for their slow, dear sensors. After 8 s of that, the gateway took the short deadline for a caller's habit, and kept it for 15 s.
Now no deadline under 160 ms becomes a habit. These are field costs in a replay of 20,000 sensors.

| | during the stops | 5 to 10 s after them |
| --- | --- | --- |
| With no stops | 1,649 | 1,699 |
| Before | 1,940 | 1,890 |
| No habit under 128 ms | 1,768 | 1,763 |
| **No habit under 160 ms** | 1,730 | 1,690 |

With no stops, small replays of `day`, `tail` and `adhoc` cost exactly what they did.

## What remained

[A later change](stalls-and-stolen-cores.md) took up these.

**At full size it is on the edge.** On 32 quiet cores of an AMD machine, one run of two was valid. No reply was late or wrong. The second had 40 minutes of other changes too.

| seed | refused | worst class, where 99% is needed | field cost in the stops |
| --- | --- | --- | --- |
| 7304 | 0.40% | 98.4% | 8,048 |
| 7404 | 0.23% | 99.2% | 8,195 |

The cost after the stops was measured only in replay.

- A full-size run on the busy machine, before these changes, had 345 refusals of queries that were never begun. A run of d92c87f0 had none. They were not traced, and should be looked at first.
- The engine could go on until 185 ms for a caller that would wait until 192. The tail falls about threefold in 12 ms, which might just do. It was not built, since it leaves a starved client less room to be on time.
