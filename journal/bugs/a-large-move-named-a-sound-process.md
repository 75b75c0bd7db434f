# A large move named a sound process

**Who found it.** The fix for [moved meters](moved-meters-gave-other-registers-values.md) left it as a lead.

**How it showed.** `bracket process assign --move` of 20,000 stations told the operator to stop the old process, which was linked and letting go. Following that advice can give a device two readers.

**The cause.** The command gave any move 3 s.

**The fix.** It allows half a millisecond more for each station, and goes on while the number that wait is falling, for up to a minute. On a crowded machine two such moves then took 53 s and 6 s, and named nobody.

**What it costs.** A large move from a process that is away takes up to 13 s to say so.

**The test.** `TestOnlyAProcessThatIsAwayIsNamedAfterAMove`.

## Leads that were no bugs

- Going back to servers that know no split units was seen only between two builds that were never released. The last release refuses both the disk and the backup of a site at level 3, and below that level no split is noted. The manual now says so.
- An RTU that is moved in two edits has two masters in between, and the pause that protects its SCADA then lasts up to 19 s past the second edit. That is the documented wait, and was left.
- A move after a second copy of a process was killed waits for that name only if the copy was on another machine, where nothing shows that it has ended. `bracket process stopped` ends it.
