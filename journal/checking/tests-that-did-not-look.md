# Tests that did not look

A reading of the project's own records listed tests that could hide a bug. This is what became of each that has no entry of its own.

| test | what it could hide | now |
| --- | --- | --- |
| The race detector's run | It left out the cluster, standing questions, the command, and the Modbus, OPC UA and IEC 104 drivers. | All are raced, and a race counts in a process that a test has started too. The first run found none, and every test passed. A test that only misses a deadline under the detector still fails nothing. |
| `TestChaos` | An operator chose between two logs, and nothing looked at the other. | Each of its changes must be kept or set aside. That fails if a disk keeps no copy, and 1,500 new seeds pass. |
| The groups' simulation | It did not check that versions rise. | That was mended before the release: each verdict is held to the newest version that any caller had been shown. |
| The independent audit | It does not know `spread`. | Left. It stops with an error at such a query, so it passes nothing. |
| Doubt inside a margin | The search under any faults allowed any `unknown`, and nothing failed if a holder cut an agreed result. | A new search holds each doubt to a restart or a yes since every server last showed a no. It passes 300 seeds, and fails if a gap of 1.5 s causes doubt. It cannot see the cut of an agreed result, so that has a direct test. Both bugs are planted. |
| The alerts' judge | It gave no verdict, with no limit of time, while a shown hold was unscraped. A rule that forgot an even count passed every history. | That allowance is gone: the judge learns of a hold from any server's count. In 40 histories that makes 25,111 verdicts for 24,681, and 250 new ones pass. The even count has a case in `alerts_test.yml`, which fails without that rule. The six histories that once failed were never recorded, and cannot be replayed. |
| Feeding: a value in doubt | It gives no sample, so an older value could stand until its heartbeat. | A sample now ends one turn after a newer value has come. A station that repeats its old value in a doubt fails 36 seeds of 40, where it had failed 27. |
| Feeding: a reply | None was demanded, and fallbacks were not checked. | Both are, unless the server restarts, or a fallback comes before a jump has been read. That found [a bug](../bugs/an-idle-server-said-overloaded.md), which is fixed. Every search of feeding then passed 200 new seeds. Its expected failures are left, and are known issues. |
| A raced query's `no_server` | The simulation's judge dropped every one. | It fails the run if at most one server was in trouble and most were not. A desk that gives up late now fails the tests of a narrow link. It is still excused where callers freeze or CPU is modelled, so the cold start has no bound on it. |
| Later reports in an aged answer | The checker skipped runs with edits, and on-demand and when-asked sensors. | It skips only a sensor whose own row has changed. With later reads ignored and the simulation's own two checks off, 33 seeds of 100 fail. Of 600 new seeds, 599 pass, and the other fails without this check too. Runs in which two processes host a station still hide their acknowledgements from it. |
| The judge of false limits | It credited a value only once a station had told it and a reply had shown it. | The first is fair, since a bound may equal a value by chance. An acknowledged value now counts with no reply, which added 8 in 10 seeds. 200 new seeds pass. No planted bug was found that only this catches: forgetting the former limits fails 15 seeds of 30 either way. |
| Two planted bugs that escaped their searches | The searches might no longer reach those paths. | They do. That of older instants fails 7 seeds of 600, the first being 21. That of lost reports fails 8 of 300, the first being 65, and CI runs 60. Both stay with their unit tests, which no change of timing can move. |
| `TestLostFieldShowsAlthoughNobodyAsks` | A starved server refused its one query unread, with version 0. | It judges the first reply that the engine has begun on. With the process stopped for 280 ms at a time, the old form failed three runs of three, and the new one none. |
| `TestSituationsThatEveryClientMeets` | Its guard against seeming silence was a smoothed time, which wore off in about 30 health checks. | The guard is now a constant, here and in five other tests. A stall of 150 ms fails the old form, and not the new. |
| `TestARunOutlivesTheArrivalOfASecondServer` | Its failure had not been traced. | One run in 180 on starved cores ended at a 503, which one of two servers gives while it does not hear the other. The test now looks again, and demands the same unbroken run. A stall that really ends the run would still fail it. |

**One check became narrower.** The simulations of overload took 19 minutes under the detector, which doubled CI's time. They have threads only where a flood of frames is applied on several cores.
The search of overloads reaches that with every seed that it had, and is still raced in full, with the cold start. The other scenes run without the detector.

**The one seed that failed** has edits, ages and when-asked sensors together, which no search in CI has. A copy of a field process had lost its station, and read a meter for a server that had yet to hear of that.
The replies used the other copy's reading, which still stood. The promise speaks of the latest reading, so the seed was kept as an expected failure. It has since been [traced and fixed](../bugs/a-replaced-process-made-the-read-that-it-had-put-off.md), and no server had lagged.

**Two planted bugs escaped their searches** when the timing of the field changed. A lone server's partitions that ignore a stop show in about one seed of four, and that family had four seeds. It now has thirty.
A promise that ignores its later samples shows in about one seed of 250, so four such seeds are named. `TestPastProbe` catches that bug too.

## The last of that list

Each test here was seen to fail on the planted fault that is named.

| what was doubted | now |
| --- | --- |
| A quiet process beside a slow one | The restored test fails if the process always shares its neighbour's wait, and if it never does. The part that was not restored is that its probes wait, which [is a trade](../field/a-full-field-link.md#a-quiet-process-beside-a-slow-one), and now `TestKnownBugQuietProcessWaitsForItsNeighboursQueue`. The other tests that had gone have [had their reading](second-reading-of-replaced-tests.md). |
| A parting that nobody ordered | It stays a note, since a run that is valid in spite of one has passed a harder test. `TestOnlyOrderedOutagesAreFaults` fails if it excuses anything. |
| A sender's freeze | `TestEachRule` fails if a freeze excuses more than its length, its part outside the query's window, or another sender's reply. The excuse stays, since no server can mend its caller's machine. |
| The plain sender | Its tests fail if it waits past the deadline, or takes a later try's refusal first. It stays the better caller, so its figures do not compare with those of the first one. |
| Few new seeds | 60 new overloads and 48 new jams, each from seed 47000, all pass on b8fdbc17. The slowest jam recovered in 3 s. That is still far from 2,000, which would take hours of a core for each search. |
| `make test` and `make mended` | Left. CI runs every search in full, and `make test` must pass on two cores. The mended cases judge real deadlines, so they would make CI fail by chance. |
| What the simulation lacks | Many names at one gate are now in the search of habits, and acknowledgements in that of standing decisions. Three others stay outside, since the simulation has no credentials, and a third try or leads would change the histories of its named seeds. Each has a direct test: `TestThirdServerIsAskedIfTwoStallTogether` fails with no third try, `TestProcessSpeaksOnlyForItsOwnStations` if a server that is catching up closes the link or takes the frames, and `TestSensorsFirstIncarnationRisesWhereverItGoesFromLevel2` with no leads. Two releases cannot be linked into one simulation, so they are left to `TestMessagesPassBetweenReleases` and the real upgrades. |
| Open bounds | The simulation's judge counts no bad refusal at all, so no site that reads on demand had met that yardstick. `TestOnDemandSensorsWithTimeForTheirReadsCauseNoBadRefusal` now applies it, and fails if probes are held back. `TestKnownBugRefusalBeforeALimitIsCheckedHasOpenBounds` shows the refusal, and that the checker calls it bad. The checker gained no excuse. |
| What the last independent check left out | Left. It asks for a check on real processes by someone who wrote none of the code, which no test can stand for. |
