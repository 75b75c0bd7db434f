# A sensor counted as unreachable, and yet was exact

**Found by** the check of the evidence.

**How it showed.** 20 s after its station died, a meter with a period of a minute gave the answer `[10, 10]` with `unreachable: 1`.

**Cause.** Every sensor of a lost station was counted, although its sample was still its latest and nothing of it was overdue.

**Fix.** A lost station's periodic sensor counts once its evidence has ended. Putting it at its limits instead would have thrown a true sample away.

**Test.** `TestSensorIsUnreachableOnlyOnceItStandsAtItsLimits`.

**Cost.** With long periods, a dead station shows in `stations_synced` well before it does in `sensors_unreachable`.
