# Estimating from a historian

**Problem.** A utility could learn whether Bracket pays only by installing it, or by writing a workload's folder by hand.

A formula from each signal's variance would be quick, but would be a second model of the policy, and wrong whenever that changed. `bracket estimate` replays the export through the
production server, stations and sensors instead. For 90 s of readings that took 0.4 s at 300 sensors, and 17 s at 48,000.

**Which deadband.** The `deadband` policy gives true answers, and pays for vouches and probes to do so. Bracket beats that. But a site would compare with what it has: report by exception,
with no proof of anything. That is what is printed, and it is usually the cheapest row. For one feeder's sum within 400 kW, once a second, Bracket cost 86, a 1% deadband 22 and streaming 919.
For a count and a decision over 48,000 temperatures the figures were 2,814, 61 and 146,177. The output says what the difference buys.

**Coarse exports.** Historians keep a reading a minute. Drawing a line between readings would invent movement that promises can predict, and noise would invent cost.
Each reading is held, and the output says that this flatters.

**Times.** `1/2/2027` is read both ways over the whole file. Only the distances between times matter, so the file is refused only if the two readings differ in those.
