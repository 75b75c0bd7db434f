# Narrowed limits denied a reading

**The problem.** A meter read 597, went silent, and had its max lowered to 350. Replies then put it between 0 and 350.
At d92c87f0 each edit was judged by the sensor's last reading, which lived only in memory. A rebuild, an upgrade, a lost partition, a move of over 2,000 sensors
and a copy across an edit (seed 77000135) each lost it. The last round had mended such forms one at a time, with traces, recollections, yields and a record of what a restart might have forgotten.

**The choice.** An edit that narrows limits logs the old ones in its own entry, as a stretch that only a value under the new version ends. Nothing is remembered.
A live sensor pays one read. A dead one keeps its wider limits, even after a widening that was a slip, which the old way could undo. We took that for a rule with no forms left.
Traces remain, but only for a sensor's anchor and its silence.

**What the first trial had wrong.**

- It gave the stretch no station. Joined with a logged excursion of a sensor that the same edit moved, it kept the old station with the new version, and no value could end it until the next edit.
  The stretch is now placed at the new station, or just after the logged one. That also makes d92c87f0 join the two as we do, so the ledgers of a mixed site keep the same revisions.
- It did nothing under a leader of d92c87f0, which was safe only while the old judging stayed. Each server now works out the narrowed limits as it builds an inventory, and proposes those that the log lacks.
  Their sensors are open for the moment until that commits. One new server must be running at the edit.
- A real server shows its ledger only after the inventory is in force, so every narrowing would have opened its sensors for a moment. The ledger is now announced first, and the version waits up to 0.5 s for it.
- A partition could take the version before the site's ledger reached its own stream. It now recalls what it lacks at each version.
- A sensor at its former limits counted as out of range in the status and the metrics, and raised no alarm if it then really read outside.

These were found by reading, and not by the search.

**Left over.** `Join` now keeps the later version of two stretches (seed 44010294), and d92c87f0 does not. In a mixed site the two can differ if a late amendment meets a sensor that has moved back.
A backup keeps no places, so restored former limits count as a reading, and their sensor is named until it gives a value.

**The simulation.** Its edits used to bypass the log. Two seeds in three of the search of false limits now go through it, and the third stands for an old leader.
The search of breaches expected a dead sensor's limits to be tight again after a widening was undone. It now expects exactly the wider ones.

**Four seeds that were not the system's.** In 44013180 and 44013954 the judge credited a sensor with another's equal value, or took a band's edge for a reading.
In 44011373 the simulator moved a restarted server's clock 95 minutes on, which excused a jump. Seed 44013516 was the system's: a copy left out the breaches that no disk had taken.

**What was run.** With all these fixes, 2,000 new seeds of false limits passed (in runs of 50, from 93000000 and 97000000), as did 2,500 of breaches and 2,600 of jumps. None failed.
Narrowing 9,000 live sensors at once on three real servers took 0.6 s, named none, and had left the log within seconds.
