# The older known issues that seemed fixable

A review of the known issues at 8a76d5be proposed a fix for each of these 24, mostly from reading. The numbers are that review's. A name with hyphens is a case in known/.

| issue | state | what was done or tried | test, or expected failure |
| --- | --- | --- | --- |
| 20: overload feeds itself | Partly mended | [Probes are not repeated](bug-r3-34-needless-refusals.md) to a process that is behind. A heavier form is open. | `TestProbeIsNotRepeatedToAProcessThatIsBehind`, `TestKnownBugOverloadOutlastsARestartOfTheField` |
| A lost station counts late | Partly mended | A delayed frame no longer restarts a silence. A heartbeat for idle stations [was not tried](bug-r3-33-what-is-left.md). | `TestSeedsThatOnceFailed`, `idle-station-not-counted` |
| A sound `max_rate` is marked broken | Partly mended | [A stop that any server proves excuses a jump](bug-r3-36-verdicts-on-jumps.md), but not across a restart or a change of session. | `TestVerdictWaitsForAServerThatKnewTheClock`, `TestKnownBugStopAndARestartMarkASoundRate`, `TestKnownBugStopBetweenSessionsMarksASoundRate` |
| A large new selector gets 503 | Mended | [It gets a refusal](bug-r3-35-no-refusal-for-a-new-selector.md). | `TestSelectorThatIsNotLookedUpGetsARefusal` |
| An edit refuses its neighbours | Open | Neither of [two attempts](bug-45-an-edit-refuses-its-neighbours.md) cured more than a third. | `edit-refuses-its-neighbours` |
| Refusals are too wide | Partly mended | [Distant centres give bounds](bug-r3-34-no-bounds-between-centres.md). Nothing was tried for a flood: a shed query would need evidence of an instant after it was sent, which is the work that was shed. | `TestShedQueryWaitsForDistantServersIfItHasTime`, `loose-refusals` |
| 26: no interim refusal | Partly mended | [Long replies have one](bug-r3-35-refusals-of-the-desk.md). Nothing was tried for the Python client, or for over 2,500 groups. | `TestExplainedQueryHasAnInterimRefusal`. The rest has no expected failure. |
| 37: a sample in hand | Mended | Each device is judged by its own read, not by its station's last. A count was refused 16 times of 16 before. | `TestSampleInHandIsAnsweredWhileItsLineReadsOthers` |
| An age omits a pause | Mended | [Ages count stops](bug-r3-15-samples-dated-too-late.md). | `TestNoStopIsTooShortOrTooOldToDateASample` |
| An exact query between centres | Partly mended | [A round gathers before it moves again](bug-r3-34-needless-refusals.md). One that finds no clear instant is still refused. | `TestSeedsThatOnceFailed`, `TestKnownBugExactQueryIsRefusedBetweenDistantCentres` |
| Refusals after a slow read | Open | Dropping the longer backoff cut the refusals from 8 s to 1 s. But a device that stayed slow then held its line for 81% of the time, not 43%. It was not kept. | `TestKnownBugDeviceIsRefusedLongAfterASlowRead` |
| 36: refusals with time left | Open | Keeping evidence for 10 s cured the test's slow probe, which confirms that cause. It was not kept, since its cost in memory and to the timers that follow it was not measured. Sites 3072, 3090 and 8014 were not examined. | `TestKnownBugProbeThatOutlastsTheEvidenceIsNotUsed` |
| Unmarked Modbus units fill their line | Open | [The proposed fix would pass old replies](bug-r3-35-modbus-lines-that-stay-full.md). | `units-that-ignore-every-marker` |
| A repaired OPC UA node | Partly mended | [Turns go by both ends of a name](bug-r3-27-repaired-node-waits.md). | `TestSmallControllerHasItsTurnSoonWhicheverEndOfItsNamesDiffers`, `repaired-node-named-like-the-dead` |
| A lossy sensor link | Open | Allowing linked sensors copies of a probe left the test's 5 refusals at 5. Copies from the station to the device were not tried. | `TestKnownBugLossySensorLinkCausesRefusals` |
| A missing reachable part | Partly mended | [Extremes, sums and averages have one](bug-r3-new-missing-reachable-part.md). The same change did not help ranks. | `TestRepeatedRefusalForADeadbandHasAReachablePart`, `TestKnownBugRepeatedRefusalForADeadbandLacksAReachablePart` |
| 35: an unconfirmed token | Mended | [Catching up is a barrier](bug-r3-01-confirmed-changes-lost.md). | `TestCatchingUpWaitsForAChangeThatIsOnlyStored` |
| 43: ended breaches linger | Partly mended | [Retirements are remembered](bug-r3-new-retired-sensors-rate-comes-back.md). Nothing was tried for the sensor link. | `TestAbsentServerDoesNotBringBackTheRateOfARetiredSensor`. The link has no expected failure. |
| 27: an idle stream | Mended | [The clock's offset is kept](bug-r3-41-idle-stream.md). | `TestDelayIsSeenAfterAnIdleSpellUnlessTheClientHasSlept` |
| 44: a scaled quantile | Open | Taking the rounded terms for exact cured the test, but put 800 of 2,401 such medians past their limit, which could give a wrong verdict. [Rankings would have to carry readings](bug-r3-35-refusals-of-the-desk.md), and that was not tried. | `TestKnownBugQuantileBetweenScaledTermsHasNoVerdictAtItsLimit` |
| Quick changes of members | Partly mended | [The tie is broken](bug-r3-34-two-askers-split-the-votes.md). Keeping votes across a change cured the remaining seed, and no test of members objected. It was not kept, since majorities of two lists need not share a server. `TestNoVoteOutlastsAChangeOfMembers` now catches it. | `TestNoAlarmDropsWhenTwoAskersSplitTheVotes`, `TestKnownBugQuickChangesOfMembersDelayAnAlarm` |
| The audit rejects a refusal | Mended | [It excuses what the manual does](bug-r3-39-audit-rejects-a-stalled-refusal.md). | Rows of audit/check_test.go. |
| 41: a max takes 2.5 s | Open | No fix was tried, since no stall was found. In virtual time, 3,000 fed sensors took at most 30 ms. On real processes, 100,000 took 0.2 to 5 s and 18 of 30 were refused, but the machine was far overloaded. | None. |
| 23: an unpaced split | Open | [Dividing in steps was tried](bug-r3-25-dividing-in-steps.md). | `TestKnownBugDividingMovesEveryStationAtOnce` |
