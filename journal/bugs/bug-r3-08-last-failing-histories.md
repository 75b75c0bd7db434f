# Three more ways in which an alert was wrong

**Found by** the search of random histories, and [traced earlier](bug-r3-08-histories-traced.md).

## A no lost its date when all the other servers had restarted

**Cause.** A server with only new peers assumed that its clock might have lost any time, although a field process had spanned the outage.

**Fix.** That now opens the same gap as a change between one server and two, which a field process on another machine can close. The server shows nothing meanwhile.

**Tests.** `TestFieldDatesTheNoThatCameJustBeforeAnOutage` has the four old histories, with a field process. `TestOnlyAFieldProcessElsewhereDatesANoAmongStrangers` stops the clock.

**Left.** With no such process, those histories still fail, and stay expected failures. Prometheus's own clock could date the no, from a scrape before the outage.
We did not build that: the rules would need the least of many scrapes' times, so one slow scrape would put the no before its hold.

## A scrape was missed if the next soon failed

**Cause.** The rules looked back in steps of 5 s.

**Fix.** They take steps of 1 s, but join the series only at every fifth, and just before a failure. A negative offset was shorter to write, but Prometheus refuses that before 2.33.

**Test.** `TestAlertFollowsAScrapeThatIsSoonFollowedByAFailure`.

**Cost.** The first form of the fix took 13% more allocations for that rule. Scrapes that are under a second apart can still be missed.

## A server that missed two edits brought an alarm back

**Cause.** It passed on its old result, whose hold the others then dated after the edit. Their clearing also yielded to any result in which the alarm was on.

**Fix.** A clearing by another query has a true date. It now stands against an older hold, and against the list of alarms of the query that it replaced.

**Test.** `TestAlarmStaysEndedAlthoughAServerMissedTwoEdits`. Our first fix dealt only with the list, and failed it.

**Left.** If the group has no sensors, `bracket question list` still shows it as `unknown`.
