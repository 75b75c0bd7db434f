# A real read was dated from the start of its period

Found by the checks of the evidence, of the devices and of a control-room shift. With no fault, a steady load of 600 was answered as [1100, 1100]:
one station's sample from before a move was joined to another's reads from after it. On a healthy line whose round took 2.4 s of a 10 s period,
every query in those 2.4 s was refused, so an alarm with `--for 30s` never fired.

## Cause

Servers took sample k as current from k×P. A real device is asked when its turn on the line comes, and replies later still. Until then its latest
sample is the one before. The time of a read never left the station, and the simulated field took every sample exactly at k×P.

## The rule

A read happens at some time between its request and its reply. So at an instant, a sensor's latest sample is no older than the last that had been
answered, and no newer than the last that had been asked for. Evidence is the hull of the samples between those two. The station gives both ends.

- **Lateness** gives the older end. It is a bound for each sensor: once period j is that old, the sensor has been read for the last time before period j+1.
  It is measured from the period after the previous read, so it also covers periods in which a slow line made none.
- **Unread** gives the newer end: "this period's sample had not been asked for by time U". Until U, the sample before stands alone.

Why it is safe:

1. A sample that breaks the bound changes it before the station can say anything of that sample. The change leaves in the same frame as the evidence,
   or an earlier one, and frames are applied in order. So whoever holds evidence of a sample holds a bound that covers it.
2. A server that holds no evidence of the late sample may think it current too soon. It then has only the limits, or the rate from the last sample that
   it has, and both also hold that last sample and all between.
3. A lower bound holds only from a stated time on, and carries the old one for earlier instants.
4. Unread speaks only of the past. The station reads its clock first, and then whether the request has had its turn. Nothing is promised, so a lost
   frame or link costs only tightness. It never reaches past the next period, so a line that is stuck does not keep an old value alive.

A probe of a sensor that is waiting for its turn is answered at once with the sample before. A sensor's lag now counts from its request, so a wait for
the line is neither slowness nor silence. A report marks the periods with no read, which used to look like bad readings.

## Designs that were dropped

- One lateness for a sample group: a slow or dead device would take exact answers from every quick one of its station.
- Times with every sample: more bytes than the readings themselves.
- A schedule told in advance: the pollers would have to keep to it, and it could only ever grow safely.
- Repeating the last value for periods with no read: `sample_age_ms` and `sampled_after` would be false.

## Tests

`TestPromisesHoldWithLateReads` gives the random sites stations that read in turn, late, or too slowly for their periods, and holds every reply's samples to
one true instant. Four planted bugs, one for each part of the rule, show that it can fail. `internal/lab/sim/chaos/reads_test.go` demands the answers:
from a slow line during its round, and exact ones from quick lines.

## Cost

The link's version rose to 7, so servers and field processes refuse each other across the upgrade, and say why. A simulated field costs what it did.
A real sensor takes a few bytes when its lateness changes. While a slow line's round is under way, a query asks its station for one or more extra vouches.
An exact sum of moving values is refused if no instant within its deadline is free of reads. A line that is too slow for its period, with no `max_rate`,
now gives only refusals: it used to give wrong answers for a third of the time.

## What new seeds found

The first version had two faults. A new process let a rate reach back from its first read to instants at which another process's much older sample
was the latest; a bound now says from when it speaks. And two late reads close together, the second after an outage, raised the bound to the outage's
length for eight periods; only lateness within a period is now taken for usual. A third seed showed an older fault: when a row answered a probe, a sample that had
been vouched for kept its band. `TestLateReadSeedsThatOnceFailed` keeps all three.
