# An alarm held without its waiting time

**Found by** the check of the standing questions (`alarm-holds-without-its-wait`). With `--for 3s --deadline 5s`, a meter was silent and came back overloaded for 1 s. The alarm held 0.3 s after the load rose.

**Cause.** A run of yes was measured between the times at which its rounds were asked. A reply may speak of any instant until its round ends, so the time that the first yes spent waiting counted as yes.
The same mistake was in `cutTo`, which let a run begin when a no was asked, although that no might speak of a later instant.

**Fix.** A run counts from the end of its first round to the start of its latest. A no keeps runs out of its whole window, which now travels with it in `Outcome.Window`.

**What failed.** We first let a no cover all the time until its round ended. Seed 42 of `TestNoAlarmDropsWhileAMajorityIsSound` then dropped a true alarm: a server finished a round after a pause of 4.7 s. A window ends at the deadline.
We did not use the reply's `instant_ms`, since that is on a wall clock.

**Tests.** `TestTimeThatTheFirstYesTookIsNoPartOfTheWait` and `TestRunBeginsNoEarlierThanASlowNoEnded`. The search's judge had the product's mistake, and now goes by the ends of rounds.

**Cost.** A true alarm holds later by the time that its first yes took, rounded up to the next reply. A server of the last release shows a first yes as `pending` for one round, even with no waiting time, when a newer server asked it.
