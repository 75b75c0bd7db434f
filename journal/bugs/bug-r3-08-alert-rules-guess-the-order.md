# The alert rules guessed the order of holds and noes

**Found by** the checks of the standing questions and of this journal, under real Prometheus.

| case | how it showed |
| --- | --- |
| `lost-server-ends-an-alert` | A hung server's last sample, a no from before the overload, ended the alert. |
| `replaced-alarm-fires-for-ever` | After a question was given other groups, its old group's alert never ended. |
| `brief-hold-of-a-new-group`, `brief-hold-before-the-first-scrape` | A hold between scrapes fired nothing, since its counter was first seen at 1. |
| `second-brief-hold-is-told-late` | A brief hold was hidden for three minutes after one that had been seen. |

**Cause.** The servers exported only states and a count. The rules had to infer events, and their order, from samples of different ages.

**Fix.** The servers export the age of each group's last hold and last no, and a digest of the query. The rules turn the ages into times on Prometheus's own clock, and remember the latest of each.
The alert is on while the hold is the later. A removal or a replacement counts as a no at the time of the scrape that shows it. A new hold that is already over fires for two minutes.

We chose ages over times of day, since one server's wrong clock would otherwise outrank the others for good. A slow scrape can only make an event seem earlier, and the next one corrects that.

**Test.** `TestAlertRulesFollowRandomHistories` runs real schedulers through verdicts, relabelling, replacements, removals, hangs and restarts. It scrapes them out of step, and has `promtool` judge the packaged rules at each evaluation.
Its one failure on the new rules was its own: it forgot a hold when the same question was put again.

**Cost.** A decision's group has one more series on each server, and a second for ten minutes after a hold. The new rules see a brief hold only once one server has been upgraded.

**Left.** The ages are kept in memory. If every server that showed a brief hold restarts before it is scraped, that hold fires no alert.
