# Numbers that belong to a group

**The problem.** A feeder's capacity was a column of its sensors. With `sum(load) by (feeder) > 0.9 * capacity` standing, an operator could not move a section:
the label alone gave the feeder two capacities, and only an administrator may change a number. Both totals stayed wrong until one came. The typing mistake `feeder=91` made a feeder.

## Where the numbers live

| option | verdict |
| --- | --- |
| Copy the new feeder's number to each moved sensor | An operator would change limits, and a feeder that is emptied forgets its capacity. |
| A table in the registry, with its own revision | Every cache, barrier and report between partitions would need a second version. Replies would need a new field. |
| A table in `inventory.Site`, so that a change is a version of the inventory | Chosen. The slices are shared, so no evidence is copied and no station hears of it. |

The version alone covered catalogs, barriers, partitions, watches and the record. It missed two things, and a test of each fails without its mending.

- `Edit.Spares` compared only sensors, so a waiting query could put the new limit to an instant before it was set.
- A standing result is shown until the next, for up to a minute. One whose limit has a name is now hidden if it is older than `State.GroupsVersion`, and is asked again at once.
  A version for each name would spare unrelated questions that moment of `unknown`, but would have to remember removed names. Runs of yes go on, since each reply was right by the limit of its time.

An export has no groups, and no file of sensors touches them. Putting them in its rows would have brought back the mixed numbers. A restore replaces them, and asks first, as it does for sensors.

**Which group.** `by` names it. Without `by`, an `=` matcher does, since `sum(load{feeder="17"}) > capacity` must not disagree with the alarm.
With `by`, matchers do not count: `{feeder="17"} by (transformer) > rating` would silently take the feeder's rating. Two labels that both have the number are a mistake.

**Unknown values.** A value is known if a sensor has it or its group has a number, so switching back to an emptied feeder needs no flag. `group set` has the same guard, since a mistake there leaves the old limit in force.
The message lists up to five near values and picks none. Swapped characters come first: by edit distance, 91 is nearer to 9, 11 and 21 than to 19. A patch or a whole file can still bring a new value.

## Timing

Four cores of a machine with a load of about 130, three runs each. `BenchmarkSwitching` is the leader alone with the alarm standing, and `BenchmarkGroupLimits` is the first asking under a new version.

| ms | 100,000 sensors | 1,000,000 |
| --- | --- | --- |
| Set one group's number | 9 to 15 | 105 to 112 |
| Set those of all 334 or 3,334 feeders | 13 to 15 | 116 to 134 |
| Move one sensor | 105 to 126 | 239 to 265 |
| Find the limits in the sensors' column | 0.35 to 0.41 | 4.2 to 5.0 |
| Find them in the groups | 0.16 | 1.8 to 1.9 |

The benchmark's stub has no catalog to reuse, so its check of the alarm starts from nothing. Later askings take the cached question, and run no new code.
On three real servers with 100,000 sensors in four partitions, the whole command `group set` took 69 to 82 ms. No real cluster of a million was tried.

**A wrong first test.** The simulation took a version to be in force once any ready server showed it, and 3 of 6 seeds failed. In the one that was traced, a restarted server showed its log's newest version 44 ms before the others agreed on it.
Confirmation waits for every server, so that breaks no promise. The test now counts only versions that a running server has moved to, and 60 seeds pass.
That exemption was still too short. After an unrelated change of timing, seed 7 had a version committed while a restarted server was up but not yet ready, and the server took it from its log. The exemption now lasts until the server is first ready.
In return the test also checks what callers see, from any server: no verdict uses an older version than one that had already been given.
A second reader found that as strict. Of three planted bugs, both judges caught the same one by few seeds, and the new one caught servers that answer without agreement. It missed a restarted server that answers from its unagreed version, on five seeds.
