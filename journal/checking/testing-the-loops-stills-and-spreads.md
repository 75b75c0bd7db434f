# Testing the loops, stills and spreads

Someone who wrote none of these changes tried them on unchanged programs: nine builds from a396f290 to ceef33b7, for the changes since 18e0d2d6.
No confirmed reading was lost, and no reply's bounds were shown to be untrue. Several runs shared four cores, so lateness was not judged.

## The method

The [earlier checker](testing-summaries-dnp3-and-the-upgrade.md) compares each reply with the devices' own record of their reads. It gained credentials, old disks, spreads, floods, exact clocks on streams, and callers that write HTTP by hand.
It judged 25 runs, with about 350,000 replies. Two bugs were planted to try it, and it caught both: a spread that takes the wrong end of its lowest term, and a stream's line that is dated 150 ms too early.

That checker cannot reach pushes that wait for a still, because a station holds those only for simulated sensors. So seven runs of `bracket bench --max-age 5s` went through the audit, with 206,000 replies.

**The audit ignored `max_age_ms`.** It called 4,830 sound replies of the first run wrong. It now opens the window earlier, and no earlier than `instant_age_ms` allows.
A stricter copy of it then tested each reply only within 2 ms of its `instant_ms`, and all seven runs passed.

## What held

| trial | what was done |
| --- | --- |
| The loops | Queries were pipelined, split at random bytes, chunked, padded past the buffer, half closed and dropped, with and without TLS. Mistakes, bad tokens and GETs went between them. Floods had up to 1,500 at once. One run used the race detector. |
| Late readers | Four callers pipelined 12,000 queries each, and read nothing for 8 to 20 s. Each reply came in its place, with and without TLS. |
| Tokens | About 200 were revoked while in use on a kept connection. None got evidence from that server after it had confirmed the revocation. |
| Lines that waited | A server was stopped with its clock, or made to stutter, while lines with exact clocks piled up. It was alone, one of three, or part of a divided site. |
| Stills | Sites had 2,000 to 40,000 sensors, and faults. In five runs an occasional fresh query, often exact, came while the field kept to stills. |
| Spreads | Over 27,000 replies, on whole and divided sites, with ties, readings outside the limits, ages and summaries. |
| Catching up | With credentials and assigned stations, servers came back on empty disks and on disks from before the assignments. Stations changed process meanwhile. |
| Upgrades from d92c87f0, 3 runs | Two had credentials. Facts were stated, the level was raised and the stations were assigned, under load and faults. |

No run had a narrow link, so the bounds on waves of probes were only read.

## What was seen

- **A spread's refusal under `sampled_after` can be wider than it need be.** It gave 0 to 602 where its own explanation proves 0 to 591. That happened 30 times, always with `sampled_after`.
  The likely cause is `spreadOfLimits`, which lets the sensor with the widest limits be both the highest and the lowest. The bounds are true.
- One `instant_ms` was 3 ms after its reply had come, on starved cores. Its bounds were true in the window. That was not traced, and did not recur.
- `unreachable` was again too low for some seconds after servers failed, as in the earlier runs.

## False alarms

- Three explanations seemed untrue while the checker's own process was starved. Each time the device had been read again soon after, and the reply had that later value. A run with the same seed on quiet cores had none.
- One silent sensor seemed to be missing from a sum's bounds. They did have its full width, but the checker had guessed the instant wrongly, since that server's wall clock had stood still.
- The strict audit first took `instant_age_ms` for the age itself. It is only an upper bound, and a query that is treated as fresh can be answered for a much later instant.
