# The alert rules guessed what an edit meant, and which hold was new

**Found by** the check of the earlier fixes, and by the search of the rules, in which one history in twenty failed.

| case | cause |
| --- | --- |
| `slow-scrape-fires-an-ended-alert-again` | A hold was new if its time had moved by over 1 s, and a slow scrape moves it by more. |
| `edit-hides-a-brief-hold`, `restart-hides-a-brief-hold` | A server's marks belonged to one query and one start. |
| `replaced-alarm-with-the-same-query-fires-for-ever` | The rules inferred a replacement from a digest of the query. |

**Fix.** Marks belong to the question's name, and are saved in the file `holds`. The server itself clears a group that a replacement lacks, so the digest and its rules are gone.
A hold is new if it came after the alert was last raised or ended. That needs no margin, since a slow scrape can only make a hold seem earlier.

The search showed one more cause. A result that was shown again, after its server had lost every witness of its clock, moved its mark back by 1,000 hours. Showing a result now never moves a mark back.

**Tests.** `TestAlertRulesFollowRandomHistories` now has slow scrapes and replacements that keep the query, and its judge remembers holds across edits and restarts. `TestAlertFollowsHistoriesThatOnceFailed` has the old seeds.
The judge had required the alert to go on for a group with no sensors after a replacement, against the manual. The tests were written with the fix, not before it.

**Not chosen.** Numbering the rounds would order marks with no clock, but servers of the last release would drop the numbers.

**Cost.** A small synced write when an alarm goes on or off. No result waits for it.

**Left.** A hold is still missed if every server that showed it crashes before that write, or is down for ten minutes, or restarts with a wrong wall clock.
A server that has lost every witness cannot date its noes. If no scrape saw one, the alert lasts until the next.
That is the likely cause in histories 2047 and 2067, which are expected failures. Of histories 5000 to 5299, six still fail, for causes not traced: 5034, 5111, 5123, 5187, 5195 and 5241.
[They were traced later](bug-r3-08-histories-traced.md).

A second reader accepted `lookForLateHolds`. It learns of a hold from the server's own marks, but counts one only if the judge's own record of replies had said yes for the whole wait. It cannot see such a mark go missing.
