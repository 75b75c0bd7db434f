# Bug 30: running stations were never heard after a restore

**Found by** the checks of the operator's tools and of the guards.

**How it showed.** Every disk was lost and a backup was restored, as the manual says. A running station stayed `unreachable` until it was restarted, if the new cluster had the same generation as the lost one.

**Cause.** That of [bug 57](bug-57-an-emptied-station.md). The new cluster has no inventory at first, so it calls the station unlisted. After the restore it gives the first incarnation of its generation, which the station has used.

**Fix.** That of bug 57. Generations also [follow the clock](bug-22-version-falls.md) now, so two clusters hardly ever share one.

**Test.** `TestUnlistedStationAsksAgainAboveItsLastIncarnation`.

**Wrong guess.** Both reports held that the station sent no snapshot because the generation had not risen, and asked for an identity on the link. The answer to a ping already has such a station speak.

**A slip of ours.** An incarnation had its generation in the top 32 bits, and generations that follow the clock did not fit there. The shift is now 17.
`TestIncarnationsRiseWithGenerationsOfAnySize` shows it.
