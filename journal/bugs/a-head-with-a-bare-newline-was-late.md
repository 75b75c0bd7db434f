# A request whose head ended in a bare newline was a second late

**Who found it.** The check at the limits.

**The cause.** The shortcut waited for CR LF CR LF, while net/http also ends a line at a bare LF. Only the sweep of each second gave the connection back.

**The fix.** An unfinished head that has a bare LF goes to net/http at once.

**The test.** `TestHeadWithABareNewlineGoesBackAtOnce`. The comparison with net/http had such heads, but does not compare times.
