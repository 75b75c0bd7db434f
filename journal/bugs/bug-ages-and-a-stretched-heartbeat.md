# A pause stretched a heartbeat, and ages were misreported

## A fed sample outlasted its heartbeat

A tester paused a station across one turn of a fed sensor, whose period was 3 s and whose heartbeat was 3.5 s. When it woke, a query was answered from a value that was 4.7 s old, in 2 tries of 2.

A polled device's sample is its latest until the device is asked again. So a station tells the servers when a read is still waiting for its turn, and answers probes with the last sample meanwhile.
Fed sensors inherited that rule, which knows nothing of heartbeats. Feeds, MQTT and Sparkplug share one sampler, so they share the fault and the fix. The sensor link never used the rule.

The feeding simulation already paused stations. It missed this because its check allowed a heartbeat and two periods, with a comment that excused the pause. The check had been written from the code, and not from the promise.
It now lets a sample pass its heartbeat only within its own period. A new search pauses the station or the linked device across one turn, and asks just before it wakes.

These are the results of that search, with 60 seeds for each kind of source. The linked device had no faults, and 9,093 answers, under all three rules.

| Rule | Seeds that fail, of 120 | Answers from feeders | Answers from a broker |
| --- | --- | --- | --- |
| The old one | 55 | 8,183 | 6,379 |
| Ignore a fed sensor's turns altogether | 0 | 7,940 | 6,321 |
| A late turn excuses silence, but does not extend the sample | 0 | 8,119 | 6,358 |

The second would have removed code, and was expected to cost nothing. It loses 3% of the feeders' answers, probably because a station that wakes calls its sensors silent before it has sampled them.
The third was chosen. It loses under 1% in a search that pauses every 3 s, and some of those answers were wrong.

Extending the sample only as far as its heartbeat was not built. The station would time that by its own clock, which may have stood still, and the servers allow for such a stop only up to the start of each sample.

## Three faults in `sample_age_ms`

None of these made an interval wrong.

**An age of 146 years.** A polled sensor that shared a sample group with a fed one was dated by the bound that `sampled_after` uses. That bound has no lower limit before the station's first frame.
It also made a new read look 3 s old after a stop of the clock. A polled sample is now dated in the same way whatever its neighbours are.

**Replies that were kept did not age.** A reply can wait in four places: as a round's tightest refusal, as a coordinator's, in the relay until a barrier passes, and as the desk's fallback.
Each left with the age that it had when it was made. In simulation, a kept refusal was about 360 ms short, and relayed replies were a few milliseconds short. A fallback could be short by nearly the whole deadline.
Each holder now adds its own time. The time on the way between two servers is still left out, as is that on the way to the caller.

The first check for this, that no sample is newer than the reply's instant, found nothing. A sample's own age hid the shortfall. The check of split sites now uses the true times of the samples.

**A stopped clock is still left out.** This turned up while testing the first. After a station's clock had stood for 0.9 s, a read that was 9.0 s old was said to be 8.1 s old, although its interval had widened correctly.
The servers keep each station's stops for the sake of fed values. The commit "Add a station's stopped clock to a polled sample's age" counted those for every sample, and mended that example.

It was taken back, because seed 109125000003 of the chaos search then failed. An answer to `sampled_after` that took 0.9 s claimed an age of 1.07 s.
The likely cause is that the record of stops is coarser than the bound that `sampled_after` uses: it charges a stop to every sample before the frame that showed it.
Capping the age at the query's floor would pass, but the check could then never fail. A real fix needs one record of stops for both purposes. Until then this is a known issue.

## A first read was not counted

An on-demand sensor that stands at its limits is read before the query has a round, and only rounds counted their probes. That read now counts in `probed` and `cost` for the query that caused it.
It is still not taken from a client's budget, since that would change which queries are refused.

An explanation also called such a sensor `too_slow` just after it had been read, because no further read could narrow it. It now says `probed` or `tight_enough`.
