# Readings outside the limits, and verdicts on the limit

Two kinds of confident wrong answer came from trusting arithmetic and declarations a little too far.

## A meter above its `max`

Ten meters were declared as 0 to 250, and one read 900. `sum(load) > 1200` said "no" at a measured 1,800, because the reading was
discarded as bad and the meter stood at 0 to 250. If the limits alone settled a question, no sensor was contacted at all.

| option | why not, or why |
| --- | --- |
| believe the reading | 65,535 from a register with no data would become an exact, wrong answer |
| make the sensor unbounded | one such meter would leave every sum and max over it with no upper end |
| push every sample while outside | simplest, and survives any loss, but a stuck meter would cost as much as streaming for ever |
| **stretch the limits to hold the reading** | true whether the limits or the reading is wrong. A stuck meter costs one push |

The sensor pushes when it leaves the stretch that it last reported, or comes back, and repeats that push until it is acknowledged.
Other pushes are not repeated, because a lost one ends a promise and so draws a probe. Nothing would ever draw this one.

Until a sensor's first sample it has had no chance to report. So a question that limits alone would settle first probes the sensors that
were never heard. Holding back every answer for them would refuse fleet-wide questions whenever one station restarts, which a valid run forbids.

## Rounding

Sums were rounded outward by `n * 2^-52` of their size, with one exception for exact readings, which were added as binary floats. So
0.1 + 0.2 was above 0.3, and five silent sensors of 200 kW each made `accuracy: 1000` a refusal.

Now a result that fails by no more than its rounding is summed again in decimal. Trusting the plain sum there does not work: 100,000 terms of 0.1
are off by 1.9 * 10^-12, which is over the allowance. On a site with such silent sensors, bad refusals in a replay fell from 19 to 0.

The first version trimmed any interval that was too wide by a rounding error. It saved a few probes, but a band often ends on a value that its
sensor really reads, and 66 of 360,000 replies on one site then missed the truth by one place in the last digit. That is within the promise, yet
it fails `low <= truth <= high` in a user's own test. Now an interval is trimmed only when the reply would otherwise be a refusal.
