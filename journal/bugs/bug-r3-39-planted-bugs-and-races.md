# CI ran no planted bug, and one test under the race detector

The review of the records found this. Nothing passed `-plant`, so a search could go blind unnoticed.
`.ci/run` now runs `make race` and `make planted`, after the timed tests.

## Planted bugs

Two were not caught as their entries say.

- A device's sample that counts though the station's clock stood at its start: no default seed reached it, and 5 of 600 others did.
  `TestStopWithinATickJustBeforeASampleVoidsIt` keeps seed 709.
- A server that holds nothing and is counted as heard: the walks failed on an old inventory before they came to a missed batch.
  `TestOneOfTheRandomWalksHearsAServerThatHoldsNothing` keeps seed 117. The first guess, that `-failfast` hid the expected words, was wrong.

Each bug now runs on one thread, so that a search always stops at the same seed. Together they take about 21 minutes of CPU.

## Races

None was found. The detector slows tests up to tenfold, so `make race` fails only on a race or a broken build.
Its pointer checks stop bbolt on a damaged file, so they are off for that module.
The packages with long tests are left out, among them the server, the cluster and three device drivers.
