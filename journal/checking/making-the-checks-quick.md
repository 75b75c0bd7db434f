# Making the checks quick

**Problem.** `make test` took 45 minutes on two cores, and `.ci/run` 18 to 30 on 32. The targets were 10 and 15, with CI keeping every seed.

**How we knew.** `go test -exec` with a timing wrapper gave each package's processor seconds at d92c87f0. The chaos simulation took 2,250, and ran its 243 tests one after another, so it needed 850 s however many cores there were.
The timed packages had the opposite trouble: `internal/server` used 130 processor seconds in 197 s.

All figures here come from a 32-core machine with a load average of 40 to 350 from other work. Processor seconds are fair, but elapsed times are too long, and nothing was timed on a quiet machine.

## What each change gained

| change | gain, in processor seconds |
| --- | --- |
| `GOGC=400` for simulations | 29.2 to 23.8 on a sample of chaos tests. 800, 1600 and a fixed heap of 256 MiB all gave 23.0 to 23.6, so the smallest was kept. |
| A tenth of each search, with that setting | chaos 2,250 to 490, feeding 505 to 45, cluster 140 to 25, standing 121 to 10, span 50 to 9 |
| A tenth of the drivers' and the engine's searches | iec104 121 to 55, modbus 90 to 36, replica 22 to 8 |
| A process for each simulated test (`spread.sh`) | None, but serial tests now fill every core. |
| One install for all the guides | Eight links fewer. Not measured by itself. |
| No vet in `go test`, since the linter runs it | Not measured. |

`make test` now needs 1,440 processor seconds with everything compiled, which is 12 minutes of two cores, and 2,000 with an empty build cache. On two cores that were shared with other work, those took 15.6 and 22.5 minutes. **So the target of 10 is missed.**
Chaos scenarios and named seeds take about 330 of those seconds, and the timed packages 530. In a profile, `replica.byMajority` had 13% of chaos and building beats 14%, which is where to go next.

`.ci/run` needs 7,800 to 8,600 processor seconds. It took 20.5 and 23 minutes beside the other work. That is under 5 minutes of 32 cores, so on a quiet machine the chain of timed tests should decide: about 5 minutes of tests, and then 5 under the race detector.
On two cores it should take about 80 minutes, of the 90 that CI allows. Neither estimate has been checked.

## Nothing was lost

The verbose output of `make test SEARCH=full` was compared with that of `go test ./...` before the change. They had 9,768 and 9,618 tests and subtests, of which most are seeds.
The 16 that were missing had all been renamed or deleted by fixes in between. The chaos searches that count their own seeds logged the same counts, 1,634 in all. All 115 planted bugs were caught.

## Options that lost

- **Sampling by default.** Plain `go test` and the planted bugs would then have gone partly blind without saying so. Only `make test` asks for a tenth.
- **`t.Parallel` in every chaos test.** It is 243 edits, and each new test must remember it.
- **More timed packages at once.** Three on two cores might save a minute or two, at a risk to their deadlines. They stay at two, or four from 16 cores up.
- **Running a failed timed test again.** That would have hidden all four faults below.
- **An in-memory network for `internal/server`.** Not tried. It would remove most of that package's 420 s of elapsed time on two cores, but none of its 100 processor seconds, and those are the limit now.

## What the busy machine showed

Timed packages were repeated up to 25 times under that load.

| test | cause | failures before, and after |
| --- | --- | --- |
| The Python client's situations | A real bug. A health check that passed on a refusing connection lifted the doubt about it, so with two old connections the client never opened a third. | 3 of 3 once the test opens two, and 0 of 3 |
| `TestFailuresAreThoseOfPackageNet` | Its deadline could pass before anything was written, and a close with no unread data is no reset. | 6 of 25, and 0 of 400 |
| `TestKnownBugQueryStaysWithABalancersPausedServer` | It gave a round trip to the wrong pool, so a check of over 2 ms brought a spare request. The first guess, that the server seemed silent, was wrong. | 16 of 720, and 0 of 720 |
| `TestARunOutlivesTheArrivalOfASecondServer` | It waited only for the newcomer to be ready. The failure that remains was not traced, but one of two servers is unready whenever the other is starved. | 2 of 73, and 1 of 660 |

`TestSituationsThatEveryClientMeets` failed once under the race detector, where only races count. Its guard against a busy machine wears off after some health checks, and it was left.

## Races

`server`, `node`, `span` and `replica` now run under the detector, and none had a race. `node` and `span` cost 430 processor seconds there.
Simulated packages must now pass under it, and are no longer cut off after two minutes. One race appeared in `admin`: a change's watcher outlived it, and read a field that a test then replaced.

## A second pass, after the work on pressure

The tests had grown to about 1,980 processor seconds with everything compiled. Each package was timed again, the dearest tests one by one, and several were profiled.
The load average was about 110 on 32 cores, and the same test varied by a quarter between runs. Each pair below is one run of the old test program and one of the new.

| change | processor seconds |
| --- | --- |
| One seed of eight in the two scenes at stills | 43 to 6 |
| A tenth of the alert histories | `httpapi` 36 to 14 |
| One seed, not two, of 30 rarer kinds of chaos; four of the 16 for savings; no trace of a search that merely has one seed | 50 to 29. `make invariants` keeps its second seeds. |
| Python's module is looked for once, asyncua collects no garbage while it starts, and two OPC UA searches are sampled | `opcua` 42 to 21 |
| A tenth of the floods. Stalls, theft and restarts all stay, since they have no other scenario. | 33 to 14 |
| `GOGC=400` for the timed packages' compiler and linker, but not for their tests | 1.25 to 0.9 for one large link, so perhaps 15 in all |

`make test` then passed on two cores in 16.1 minutes, with 1,897 processor seconds, so it kept them 98% busy. That run had the outside programs but no npm packages, and lacked the first and fifth changes.
With them it should need 1,840. **The target of 10 minutes, or 1,200 seconds, is still missed.** Two things each prevent it:

- **Simulated servers that idle.** Chaos took about 720 seconds, and the other simulations 400. Most of that is scenarios and named seeds. In every profile over 92% was in `World.Step`, and next to none in the tests' own code.
  In the scenes, beats took 16%, `replica.byMajority` 12% and `Node.Status` up to 13%. Only a cheaper idle tick would change that.
- **The timed packages,** two at a time, ended after 12.5 minutes, mostly asleep. `internal/server` took 468 s, `cmd/bracket` 340 and `packaging` 189.

These were tried or weighed, and left:

- One thread for each simulated test, `GOGC=800`, and a fixed heap: 5.4 to 6.9 s on a sample, against 5.5.
- A process for each simulated test costs about 15 s in all, and lets chaos fill both cores.
- Three timed packages at once took 11.9 minutes on starved cores, with compiling. `TestLostFieldShowsAlthoughNobodyAsks` failed there, since its first query was shed.
- `t.Parallel` in the server's tests of backups and exports would shorten the timed packages by about 20 s, which does not pay for the risk.
- The program is compiled in three ways: for the tests, without cgo as the site guide says, and with `-trimpath` for a release. That costs about 200 s with an empty cache, and little with a full one.

## Not done

Fixed seeds do not yet assert that they reached their cases. Four tests still link their own program, for about 2 s each.
