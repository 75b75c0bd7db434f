# Alerts lost their labels, or kept old ones

**Found by** the check of a shift's alarms, and the follow-up of its leads, with a real Prometheus and Alertmanager.

**How it showed.**

- Every server was lost 10 s after a warning had paged. Two minutes later it was resolved, and paged again as critical, with no desk.
- In such an outage, an alarm went back to labels that an edit had taken away hours before.
- An alarm whose severity was taken away paged as critical two minutes late.
- Beside a broken link, an alarm fired for its old desk and its new one.

**Cause.** The servers said only which labels an alarm had, if any. Nothing said that it had none, or which of two sets was the later, so the rules guessed from which series had lately been seen. The record of labels also read them with no range, after a failed scrape had ended their series.

**Fix.** Every alarm has a series of labels, which may be empty. Its value is the revision of the registry at which that server got the question. The greatest wins, as with counts, so a server that lags may give its labels too. The record reads the same two minutes as the count's, and records an alarm that has lost its labels.

**What we did not do.** The rules still remember, since no server can give a fact while all are lost. Reading a day of the servers' own series would cost 36 times the samples of a record, at every evaluation. The records now only copy what the servers last said.
One revision for each question, and not each alarm, would be cheaper. But a server that has the question and not yet its alarm would then cancel the others' labels.

**Cost.** One more series for each alarm that has no labels, while it is on and for ten minutes after. With the old rules that series gives such an alert the targets' labels, so the new rules are to be loaded first.

**Left.** If only a lagging server can be scraped for two minutes, its old labels count. So do they beside servers that have not been upgraded, whose value is always 1.

**Tests.** `TestAlertRulesFollowRandomHistories` now changes the label at each edit, and demands one alert with the latest. Five of its twelve histories fail with the old rules. packaging/testdata/alerts_test.yml has lagging and old servers.

Histories 1106, 2060 and 2079 failed before this change too. Alarms now end in the edit that leaves them no place, and the search's edits lacked that step. They have it now, the judge is as it was, and all three pass.
