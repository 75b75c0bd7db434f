# A second reading of the tests that were replaced

A test that is replaced must be as strict as before. A reader who wrote none of them checked each test, judge, recording and case that changed after f69443de.
A verdict comes from reading, unless it names a run.

## Tests, judges and recordings

| what changed | verdict |
| --- | --- |
| `TestPatchMayBeAsLargeAsItsSiteCallsFor`, against `TestExportMayBeLargerThanOtherPatches` | As strict. Every old size is still tried. A 200 MiB patch that only begins like a small site's export is now refused, as the changelog says. |
| `TestGroupThatLosesItsSensorsStaysOnlyIfItsAlarmWasOn` | Stricter. It checks names and states, not just their number. |
| Three rows where the pattern `11.0` became `11.+` | As strict. `11.0` now keeps its meaning, and `11.+` still loses it. The old standing question was **put back**, as an edit that must pass. |
| `TestServerWithNoMajorityGivesTokensOnlyItsHealth` | **Was weaker.** All its checks came about 0.7 s later than before. Now the revoked token's checks wait only for `/metrics` and the status. |
| `TestKnownBugServerThatIsCutOffHonoursARevokedToken` | Sound. It shows what is left, and a passing test has the rest. |
| `TestStationFromARehearsedRestoreStopsNoRunningCluster`, and the search's rehearsal | **Narrower.** The old witness, which names no group, now stops the site. That is a stated cost of the fix, but no test showed it. It was **added** to `TestKnownBugStationFromAnUndeclaredRehearsalStopsARestartedSite`. |
| `TestNoClockTakesARebuildForARehearsal`, `TestLaterRestoreDoesNotMakeARebuildARehearsal` | As strict. The first keeps its old clock errors, and adds two. |
| `TestLateWitnessOfTheSameEpochInAnotherGroupRenews` | As strict. `TestEpochRisesOnOldDisksThatAreAheadOfTheClock` now has the lead of an hour. |
| `Seek-3.txt`, `welcome-2.txt` | Sound. Neither was released, and no released recording changed. |
| `TestFullLineBelievesNoStrayThatJumpsAndSoonBelievesAStep` | **Was weaker.** Its stray was 40,000, where the expected failure's was 5,000. It now tries both, and passes. |
| `TestStallsOfALineRestNoLiveUnit`, `TestEarlyHiccupDoesNotHideTheDeathOfANoisyValue`, and two tests of alerts | Stricter. The same seeds must now pass. |
| `TestTwoNamesOfABrokerAreOneWhileTheyLeadToOneAddress` | As strict. Its rows for TLS and `::1` are in `TestNamesOfOneBrokerAreFoundBeforeTheySubscribe`. |
| `TestRestartedServerCutsARunAtANoThatItHearsOfLater` | As strict. It still wants an exact run, which is 50 ms shorter and so safer. |
| The judges of `standing`, `span` and `feeding` | Stricter. Each lost or narrowed an excuse. |
| `TestSilenceThatCouldHideABirthRenewsNothing` | **Weaker.** Its node now sends 200 messages first, not 10. With 10, an old value passes as fresh again. `TestKnownBugEarlySilenceHidesABirth` was **added** for that input. |
| `TestMetricWithNoNameOrAliasIsFoundByItsType` | **Weaker.** Two ambiguous reports that were refused are now believed. `TestKnownBugSparkplugValueSeemsFresh` has the boolean, but not the number beside `bdSeq`. |
| The expected failures of `feeding` | Sound, but they rose from two seeds to four. Their labels, which now take "a newer value had come", excuse only the named seeds. |
| `TestMovingValueOnDemandIsReadTwiceAndBothAreBounded` | **Narrower.** Its round trip is 0.9 s, as in the case that it replaces. It fails with the earlier 0.1 s: a quick line is back under the known issue about strays. |
| `TestWideningOnDemandCoversARegistersStep`, `TestKnownBugOverloadOutlastsARestartOfTheField` | As strict. The first wants the same sizes, as margins. The second's old load must now pass. |
| Two planted bugs, the clients' situations, and changes of signature | The same checks. |

## Cases in known/mended

| case | verdict |
| --- | --- |
| `broken-rate-is-forgotten` | As strict. Its values and checks are the same, in hundredths. |
| `later-read-undoes-a-waiting-query` | As strict. In a run, it failed on 8a76d5be. |
| `small-questions-pass-a-budget` | As strict, by another measure. In a run, it failed on 8a76d5be with 490 pushes, where 80 are allowed. |
| `idle-station-refuses`, `repair-first-names-the-wrong-station` | As strict. Each sensor has its own register, and the checks are the same. |
| `excursion-erased-by-a-later-read` | As strict in its verdict. Only its set-up takes a wider bound, which still needs a reading outside the limits. In a run, it failed on 8a76d5be. |
| `slow-link-hides-a-backlog` | As strict. Each link has its own topic, at the same rate. In a run, it failed on 8a76d5be. |
| `state-outgrows-snapshot` | As strict. It sends the same text in smaller patches. |
| `quicker-datagram-reorders-values` | As strict. It holds by a refusal, which the original allowed too. |

## Cases that left known/

Each was run unchanged, and held three times of three.

| case | passing test | what shows the rest |
| --- | --- | --- |
| `first-read-on-demand-is-too-slow` | `TestMovingValueOnDemandIsReadTwiceAndBothAreBounded` | Nothing of it is left. |
| `first-list-is-partial` | `TestTwoPathsToOneEntryDoNotBothGiveItsValue` | `lone-place-in-a-partial-list` |
| `older-value-replaces-a-padded-one` | `TestValueWhoseAgeFallsDoesNotReplaceOneThatMayBePadded` | `older-value-replaces-one-padded-once` |
| `quality-that-was-always-zero` | `TestNumericQualityIsJudgedByAllThatItsBrokerHasShown` | `TestKnownBugPlainMessageThatTellsTooLittleIsBelieved` |
| `old-disks-repeat-report-numbers` | `TestEpochRisesOnOldDisksThatAreAheadOfTheClock` | `TestKnownBugEpochRepeatsOnOldDisksThatAreMinutesAheadOfTheClock` |
| `distant-third-server-refuses-a-budget` | `TestDistantServerHoldsUpNoClaimThatLeavesItsShare`. It accepted any refusal but `overloaded`, and **now wants an answer**. | `TestKnownBugDistantServerRefusesAClaimOfItsShare` |
| `idle-crash-damages-sound-time` | `TestGapOfACrashBeginsNoEarlierThanTheLastStop`, `TestNewModeOfAStoppedFolderIsNoGap` | Nothing did. `TestKnownBugNewModeOfEveryFileLooksLikeAGap` was **added**. |
| `full-restart-denies-a-narrowed-reading` | `TestLimitsThatAreNarrowedAfterARestartWaitForAnUnheardSensor` | Nothing did. `rebuild-denies-a-narrowed-reading` was **added**. |
| `stray-reply-within-the-noise` | `TestLineThatHasShownAStrayOutvotesSmallOnes` | **Its bug is not fixed.** It fails again if its control comes last, and is back in that form. |

## Changes after daa9e84c

Another reader checked these, and ran the old forms of the narrowed tests on the new code.

**The judge of false limits is as strict.** It now ignores only a bound that equals the next second's value, if no station ever sent that value. No server can have known it.
Both judges were given the same runs of 150 seeds, from 16000000. They agreed on every one. They differ on 9410633, where the old one was wrong.

| planted bug | seeds that both judges fail |
| --- | --- |
| None | 0 |
| Narrowed limits deny no last reading | 75 |
| A logged stretch is ignored | 24 |
| A reading outside the limits is shown before it is logged | 8 |
| A sensor that moves leaves no trace | 7 |
| `noteLast` does nothing | 0, so neither sees that |

| what changed | verdict |
| --- | --- |
| `TestSoundNodesAreAnsweredBesideAnotherStation` | As strict. The limit is still 22, a wrong reply is reported first, and the new label excuses only seed 9800733. |
| `TestMetricWithNoNameOrAliasIsFoundByItsType`, `TestSensorThatCannotBeNarrowLeavesAReachablePart`, `TestStrayAmongTheFirstReadingsIsNotTaken`, `TestEpochRisesOnOldDisksThatAreAheadOfTheClock` | Stricter. The first had demanded a wrong answer. |
| `TestLateWitnessOfTheSameEpochInAnotherGroupRenews` | As strict. It still checks that both groups have one number, and then wants the renewal. |
| `TestBreachLastsUntilItsRowIsMended` | As strict. No breach may be left, and just one note. |
| `TestFrozenValueStaysUnknownUnderAnotherNameOfItsServer` | **Narrower, with reason.** Its old input has the bytes of the bug. So a sound controller whose node has a frozen one's name and very stamp is now refused, which no test shows. |
| The planted stop at a sample's very start | The same bug is caught, but by a test at the cause, and not by the search. |
| `TestChaosWithFullDisksInAChangeOfServers`, shared set-ups, and the `-seed` flags | The same checks and default seeds. |
| The expected failures for a retired sensor's rate, a control with alias 0 and a deadband's reachable part | Narrower. Each old form is in a passing test. |
| Those for an early silence, old disks that are minutes ahead, and Modbus strays | Narrower. The old inputs are cured, but three were in no passing test. They were **added**. |
| `TestKnownBugStationFromAnUndeclaredRehearsalStopsARestartedSite` | **It had lost a form that still fails:** a first group that has made no change. That was **put back**. |
| `TestKnownBugShortRefusalAcrossPartitionsNamesNoBlocker` | **It only logged** if the bug was gone. It now tries many timings, and fails if none shows it. |
| `TestKnownBugHealedLinkedSiteIsRefused` | Rightly removed. `TestHealedLinkedSiteIsAnswered` has its seeds. |
| The tests of a roll call across IP addresses | They went with their fix, which was undone. The expected failure has its old form again, and one more. |
| `TestKnownBugPausedServerShortensARunOfYes`, `TestRunBeginsNoEarlierThanASlowNoEnded` | The first's seeds must now pass. The second has the same check. |
| The label of `feeding` for data that a birth overtook | Sound. It excuses only seed 43000402. |
| `TestKnownBugRefusalBetweenDistantCentresIsTooWide`, `TestKnownBugLostReadAfterAStallIsRepeatedLate` | Both show their bugs, but **only logged** if they did not. The first now fails then, and the second should too. |
| The other new expected failures | Each asserts its bug. Each passed five or ten runs in a row, in under 5 s a run. |

### Arguments that no fix is possible

| bug | verdict |
| --- | --- |
| [A lone quality of 0](../bugs/bug-r3-04-plain-topics.md) | **Agreed.** A steady gateway whose 0 is good sends the same bytes for good, and a plain topic cannot be asked for more. |
| [A file that is cut inside its last value](../bugs/bug-r3-07-misread-files.md) | **Rejected.** The bytes are the same, but a refusal changes nothing, blinds no sensor, and names its cure. A script that writes `9.875` already pays that price. Sparing scripts that work today is a fair choice, but no proof. |
| [A node that freezes as its server's name and address change](../bugs/bug-r3-new-renamed-opcua-server.md) | **Agreed only if its last stamp was never read at the old address.** In the expected failure it was read. Keeping each polled node's last stamp in memory cured that, in six lines. The only other test to fail was `TestOPCUAFrozenValueStaysUnknownToItsNextReader`, whose other server has the very same stamp. |
| [An RTU that has shown no other master](../bugs/bug-r3-12-held-up-scada-reply.md) | **Agreed only for one that keeps each reply back until the next request.** Sending the read to every RTU with no marker cured the row `unseen`, and `TestFlushesCostASoundRTUFewSamples` still passed. At least two mocks do not expect that read. It can upset some RTUs, so leaving it out is fair caution, but no proof. |
| [An age that is padded once](../bugs/bug-r3-10-newer-fed-value-dropped.md) | **Agreed that no exact answer is safe, but not that no reply is.** The interval is true in both runs, and `margin_ms: 0` makes it exact again. The trial measured how often it holds several values, and not how many queries it would refuse. It is still left to try, with a new form on the link. |
