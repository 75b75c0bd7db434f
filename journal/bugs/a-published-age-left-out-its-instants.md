# A published age left out that of its instant

**Found by** the check of users' reports.

**How it showed.** With `--max-age 5s`, register 6 said 1.2 s of a value that was at least 4.4 s old. So did MQTT's `age_ms`.

**Cause.** The board dated a reading from when its round was asked.

**Fix.** It also takes off the reply's `instant_age_ms`. A point is still overdue by its asking, so none is unknown sooner.

**Test.** The replies of `TestSimulatedMasterNeverTakesABadReplyForGood` now have older instants.
