# Metering from the traffic

**Problem.** Field cost is the figure that every policy is tuned to, so any gap in its counting will be found and used, by
accident if not on purpose. The server has counters of its own, but it cannot see what was lost.

**Choice.** The meter sits in the simulated field and sees only messages. It keeps its own account of which promise each sensor
holds and how far its evidence reaches, so that it can tell a vouch that extends something from one that does not.
Asking the station to price its own frames would have been shorter, but then the code under test would mark its own work.

Where the definition could be read two ways, it takes the dearer one:

- A request for a vouch costs 1 on top of the vouch, though the two could be called one exchange.
- A probe to a station that is cut off costs the sensor's full price, though it never reaches the sensor.
- A free acknowledgement needs something to acknowledge. The meter counts outstanding frames and pushes, so an order cannot
  become free by carrying an old number, nor a change of promise by posing as an acknowledgement.

It takes the cheaper one in one place: an order to go on vouching is free when it rides on an acknowledgement.

**What it showed at once.** On `water` at a tenth of its size, `stream` spent 1,134 a second on requests for vouches and
their empty replies, although every sensor was already sending every sample.
