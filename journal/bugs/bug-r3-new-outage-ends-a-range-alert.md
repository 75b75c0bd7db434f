# Losing the majority ended the alert for sensors outside their limits

**Found by** the last check of the operator's tools, with a real Prometheus.

**How it showed.** `BracketSensorsOutOfRange` ended when two servers of three were killed, while the meter still read 150.

**Cause.** The rule had no memory, and a server with no majority withholds its metrics from tokens. `BracketBrokenRates` had the same form.

**Fix.** Prometheus remembers both counts, and takes a 0 only from a ready server that has an inventory.

**Test.** "A server loses its majority and restarts" in packaging/testdata/alerts_test.yml.
