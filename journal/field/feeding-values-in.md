# Feeding values in

A protocol with no driver had no way in. Bridging Sparkplug into a pretended Modbus server gave wrong answers: with a deadband of 2 C and a true 95.9,
`max(oil) > 95` said `no: 94 C`, and it went on saying so after the device had frozen. So a pushed value needs a width, a date and an end.
The comment of `internal/field/feed` lists what a feeder may do.

## Where the deadband goes

We considered three places, and built only the last.

- In every report, as an interval. That changes the contact's coding, the sensor's history and the learning of its shape.
- In the planner's terms. Every reader of evidence would have to remember it: sketches, decimal sums, explanations and lists.
- Where a reading or a promise becomes evidence. All evidence is then about the truth, and a rate widens the right thing.

The ends are added in decimal, so 94.1 give or take 0.2 is surely not above 94.3. Truth needed no more than that, but cost did, since the planner took every probe to leave no width.
These are field costs over 71 s for 60 wandering sensors, from `TestDeadbandCostsLittleMoreThanNone`:

| question | no deadband | deadband 2, at first | now | what changed |
| --- | --- | --- | --- | --- |
| max, accuracy 0 | 359 | 750 | 354 | A sensor is not probed if that can move neither end. |
| sum, with the same room to spare | 398 | 521 | 414 | Deadbands come off the budget before bands are priced. |
| max, with the same room | 297 | 297 | 297 | |
| count | 216 | 216 | 216 | |

Thresholds and floors are moved by the deadband before a sensor is told them. That was there from the start, and its gain was not measured by itself.

A rate is checked against the interval in which the truth must lie, which each value narrows. Allowing two deadbands between any two samples would never notice a steady climb.

## Dating a line

The simulation was run on 50 seeds with each rule taken out in turn.

| rule | seeds that fail without it |
| --- | --- |
| A line is dated from when its pipe was last seen empty, and not from when it is read. | 37 |
| A sample waits until the pipes have been drained. After a pause, the timer is ready as soon as the socket is. | 30 |
| The server adds stops of the station's clock to the ages of values. | 27 |
| After a stall, a pipe counts as empty only once it has stayed so. Its writer may have been waiting with old lines. | 6 |

With all four, 500 seeds pass. The price is a look at each pipe every 40 ms.

One bound on age for each sensor, as OPC UA has, would make a value that comes once a minute seem a minute old even when it is new. So a frame can also say when a sample was measured.
A steady feeder needs that never, and a slow one once for each value.

## Keeping values in order

After 80 had been answered, the station was restarted, and a late 20 with an honest `age_ms` of 30,000 was answered. It also ended a stored reading outside the limits.
A move to another station did the same, and so did a move to a process that held an older value of the key. Only a process's memory ordered values.
The simulation had restarts and late lines all along, but it judged each sample only against the lines of the present process. It now judges order across all of them, and moves sensors too.

| rule | is it sound? | what a 15-minute meter loses at a restart |
| --- | --- | --- |
| Keep the last date on the station's disk. | Not after a move, a takeover or a lost disk. It also needs a write before each value is shown. | Nothing. |
| The welcome tells when the last value shown was measured. | Not as servers are. They know only the earliest that it can have been, and forget that when they all restart or the sensor changes partition. | Up to 15 minutes still, since a repeat's date overlaps its original's and proves no order. |
| A value counts only if it was measured after its station took the sensor up. | Yes, with no memory anywhere. | Up to 15 minutes, or about 100 ms and a period if the feeder measures again on `resend`. |

We built only the last, which is the rule that polled devices already follow. It replaced two narrower ones, for a displaced station and for servers that had not yet heard its clock.
An edit of a row is no break, so changing a deadband costs nothing. These are 50 seeds of each search:

| search | seeds that went backwards before | answers before | answers now |
| --- | --- | --- | --- |
| feeders and stations | 11 | 45.5% | 45.5% |
| with server restarts | 10 | 52.0% | 51.2% |
| with frequent moves and restarts | 34 | 47.0% | 47.4% |

Those feeders are quick, so the figures say nothing of a slow meter. Answers on demand had a second hole: they were ordered by when they were asked for, so a slow one could be followed by an older one from a cache.
They are now ordered as other values are.

A device's `Input` had the same rule, but kept its values among the unlisted ones. So 120,000 other keys made it forget a sampled value, and a late one then went backwards. It now lists each key that it samples.

### New sites

The rule refused needlessly where no value had ever been shown. We had guessed that the registry would have to record each taking up. The evidence already knows enough, for as long as it goes back to
the founding and the inventory is the first. A gateway then tells a station that it is the first to speak.

| when the gateway decides | is it sound? |
| --- | --- |
| At the welcome, if it has seen no frame | No. Two processes can be welcomed together, and either may show values before the other takes over. |
| When it applies the snapshot | No. Another server may have applied a rival's snapshot first. |
| After a barrier that follows the snapshot | Yes. This is the one that we built. |

Of 150 seeds with moves and restarts, 5 go backwards without the check for rivals, and 2 without the check for edits. The simulation has one server, so the barrier itself is only argued.
A value must still be sent after the station was heard, since nothing else bounds a stop of its clock. A sensor that is added later gets no such favour, because nothing records that it was never listed before.

## Rates that were falsely broken

In 2,000 seeds, five marked a sound rate as broken after a stop of the station's clock. We took that for the price of a server's restart. The cause was more common:
a station forgot a server's clock whenever the connection closed, which a long pause brings about by itself. A new search that closes the link during a stop failed in 15 of 60 seeds.

| option | result |
| --- | --- |
| Excuse any jump that no server's clock spans. | Not built. A real jump during an outage would be forgotten, and a later reply could be wrong. |
| Keep what is known of a server's clock across connections. | All five searches pass 2,000 seeds. A server that restarts counts from zero again, which can hide a stop but never invent one. |

Two rare cases remain, and both only refuse. The simulated server's clock runs on through its restart, and a real one's does not, so a real stop during a restart of the station's server is still unproven.
And a station that restarts between a jump and its verdict keeps the jump. The seed that showed that now takes another course.

## Wrong guesses

- **The server's relation to a station's clock would show a stop.** A lone server discards that relation when its field is silent for a second, which is just what a stop causes.
  About a third of seeds failed. A short history of the clock's lead now outlasts the relation, and goes with copies of the evidence.
- **It is enough to admit that a stop goes unseen if every server restarts too.** That is a wrong answer, however rare. A value that came before the present servers heard the station's clock
  is now never sampled, and its feeder is asked for it again. We put that rule in the station, because a server knows only when a value was measured, and would have refused every value with a long `age_ms`. The rule of order has since taken its place.
  Adding restarts to the simulation then showed a second hole, in 3 of 150 seeds: a new server took no lead from a snapshot that it could not yet date, so a stop just after that was missed.
- **Any fall of that lead is a stop.** A busy server's moved by 25 to 42 ms, and a max over 100,000 sensors was refused in 5 of 8 tries. With falls of up to 100 ms ignored, it was refused in none of 6.
- **A sample may take no time.** Servers take a lag of zero for a sensor that has never been heard, so one that had been silent stayed so for good.
- **A sample in mid-period is harmless.** Two of those raised the sensor's usual lateness, and exact questions then found no clear instant.
- **Checking an answer's interval is enough.** The time of asking stood in for the time of measuring, so a cached answer passed `sampled_after`. A timed run showed an age of 0. The simulation now checks that too, and failed 19 of 30 seeds before the fix.
- **A megabyte of queued reads is plenty.** A max over 100,000 keys lost a third of its reads. The bound now grows with the keys, and that question takes 1.1 s.

## Speed

A line takes 0.8 µs from bytes to sample among 10 sensors, and 1.5 µs among 60,000 (`BenchmarkLineToSample`). On two cores of a busy machine, shared with the server and a feeder in Python,
a station that is fed every sensor each second used 0.04 cores and 32 MB for 1,000 sensors, and 0.17 to 0.23 cores and about 500 MB for 100,000.

## Left

- If a station's clock stops while its server restarts, nothing proves the stop, so the next read on demand, or more rarely the next sample, can seem to break its rate. That refuses too much, and is never wrong.
- A max over 100,000 fed sensors often takes 2.5 s of a 5 s deadline, with or without a deadband. That is when a round first reads everything again. The cause has not been found.
- A missing sample widens a sensor by its rate over a heartbeat and two periods. Only the first such sample needs the heartbeat, but the station could then no longer notice every jump that makes the server wrong.
- A value does not widen by its rate while it stands. If it did, declaring a rate would make a sensor with a long heartbeat useless. Use `on_demand` for a live value.
