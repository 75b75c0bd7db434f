# The alert rules' failing histories, and their cost

**Found by** the search of random histories. Each was traced by printing the servers' states and marks beside the recorded series.

| histories | cause | outcome |
| --- | --- | --- |
| 2047, 5123, 5241 | A true hold found its majority after an outage, when it was too old for the list. The alert rightly fired, but the judge read only the list. | The judge now requires that alert, once it has checked the hold against the verdicts. |
| 2067, 5034, 5111, 5195 | A server that has lost every witness of its clock drops the date of its no. | Open. |
| 5187, 7018, 7273 | A scrape was followed within 5 s by one that failed, and the rules' look back stepped over it. | Open. It needs rules that run less often than the scrapes. |
| 7303 | A query was changed and changed back while a server was away. That server brought back the alarm of a group with no sensors. | Open. The list shows the group too. |

The open ones were [taken up later](bug-r3-08-last-failing-histories.md). Of histories 7000 to 7399, six fail: the three above, and three that pass once marks are not aged.

**Tried.** Keeping the no's date makes all four of the second row pass. We did not keep that: if the clock did stand still, an old no would outrank a later hold, and end a true alarm.
Steps of 1 s were not tried for the third row, since they would multiply the cost below.

## The rules had become too slow

With 15,000 groups on three servers, under real Prometheus on a busy machine, an evaluation took 13 to 23 s, or about 1.6 times as long as with the last release's rules.

**Cause.** The look back for noes called `timestamp()` on every group's series, twelve times.

**Fix.** Those series take their time from `bracket_ready`, and the servers are merged before the relabelling. Side by side, the rules then took 14 to 18 s, the last release's 14 to 16 s, and those before the fix 23 s.
A target whose labels change has two such times for a while. A no takes the earlier, so that it cannot end a later hold. `alerts_test.yml` checks that.

**Test.** `TestAlertRulesLookBackForLittleWork` counts a real Prometheus's allocations. The rule took 4.3 times as many as a plain read of the series before the fix, and takes about 2.6 now.
`TestKnownBugAlertRulesWorkHardForEachQuietGroup` shows what is left.

**Left.** At the 100,000 groups that a site may have, an evaluation would take about a minute or more, as it would with the last release's rules.
