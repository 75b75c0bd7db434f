# Replaced tests of the last fixes

A reader who wrote none of these changes compared each test with its successor, and searched the changes since b8fdbc17 for any that nobody had listed. None needed restoring.

| old test | successor | verdict |
| --- | --- | --- |
| `TestOneWrongClockErasesNoEntry` | The same, with clocks that agree at first | As strict. It fails if the leader's clock decides, if the highest does, and if nothing is ever forgotten. |
| `TestAnalogWithNoTypeSoonTakesOneRequest`, and `TestDriftingAnalogsWithNoTypeAreSeldomReadTwice` | `TestAnalogWithNoTypeSoonTakesOneRequestAndAtMostAReview`, and the same | Looser by one request for one point in each turn, which is the cost of a fix. Both fail with a second request, and the first if a point that is read as a float is reviewed. |
| `TestKnownBugEmptyRepliesBeforeTheFirstFloatCostItsFraction` | `TestEmptyRepliesBeforeTheFirstFloatCostNoLaterFraction`, `TestKnownBugRefusalOfAFloatCostsItsFractionWhileItLasts` | Stricter. The first fails with no reviews. |
| `TestPointWithNoFloatIsSoughtWhileItIsOffline` | `TestPointThatIsOfflineSpoilsNoFloatAndIsJudgedOnceItIsOnline` | Stricter. It fails with the old code, and if the point goes on spoiling the others' floats, which was the old test's purpose. |
| Not listed: `TestPartOfAUnitIsReadWhereRepliesAreKeptApart` and `TestNewIDsFreeNoPartOfAUnitButANewAddressDoes` | The same, with another port where they had another host name | The old forms demanded [the bug](../bugs/a-part-of-a-unit-hid-behind-a-host-name.md). A part that truly moves to another gateway under a host name now waits, and `TestPartThatIsWiredToAnotherDeviceIsRead` has that and the ways out. This was only read. |
| The two expected failures of deadbands on a divided site, and that of a healed station | `TestRepeatedRefusalForADeadbandHasAReachablePart`, `TestDeadbandsThatWouldDoAreReachableOnADividedSite`, `TestSeedsThatOnceFailed` | The same scenes and seed, which must now pass. These were only read. |
| The case `split-under-a-new-spelling-has-two-masters` | The same, in known/mended | Stricter, by reading. It also demands that only the half that moved is unknown. |
| Not listed: `TestRestoreAfterARehearsalKnowsTheReadersOfBothBackups` | The same, where the operator's word follows the move | As strict about two readers. The old order now ends with a wait for the stopped process, which is [a recorded cost](../bugs/an-edit-ended-the-wait-for-an-heir.md). |
| `TestKnownBugReadOfAReplacedProcessIsNotUsed` | `TestReplacedProcessDropsTheReadThatItPutOff`, `TestKnownBugReplacedProcessThatIsCutOffMakesTheReadThatItPutOff` | Stricter, by reading. The old seed must now pass, beside a scene that needs no seed. |
