# Reading the code for faults and design

The decision logic was covered only end to end, by the simulation. It was then read afresh,
with a test for each suspicion.

## Faults found

| fault | how it showed | fix |
| --- | --- | --- |
| A signal that moves by a few units in the last place hung `shape.Choose`, and so a station or the leader | One core still spun after the other 19,999 seeds had ended. The stack gave seed 8888 | The walk always leaves its rung |
| A NaN reading in a repeated report hung the leader | A test that puts extreme numbers in every field of a frame timed out | `Choose` takes only a value within the limits |
| Times near the ends of int64, NaN promises, denormal profiles and an incarnation from the future went unchecked | By reading | `evidence.Fits`, `Promise.Sound` and `shape.Known` |
| A client with a budget of 15 a second asked a sum at accuracy 0. It was billed 176, and field cost rose from 1,014 to 7,230 | A scenario of 120 sensors and 60 s | Its sums make no demand for promises. Asking for "the width it has now" had ratcheted, as each probe narrowed that |
| An accuracy that overflowed left a sum's price at NaN | 1,838 against 1,580 for the next client's minute | The width is capped at the members' ranges |
| Any field process could draw away another's orders by naming its session | By reading, and then a test | A key in the greeting |
| 333 new 48,000-sensor selectors a second, with hourly samples, took 1.2 GB in 15 s | Heap readings in virtual time | Demands and layouts are bounded by size: 250 MB |
| A hung disk queued writes without bound | Known | A snapshot drops the writes before it |

An unsound promise counts as none, and its frame is kept. Dropping the frame would have shut out a whole station for one
sensor's arithmetic.

## A wrong guess

An exact sum is rounded outward and then reported by its midpoint, which looked able to flip a verdict that lies exactly
on its limit. A search of 30,000 whole-number cases found none, so the code stayed, and a scenario now covers it.

## Left as it was

- **Three parsers and three kinds of arithmetic**, in the server, the checker and the audit. They check each other.
- **Two framings**, for peers and for the field. One reads large messages without copying, and the other reserves nothing
  for a length that it has not received.

## A second reading

The query stream, the handover, epochs learned from the field and the engine's caches were read in the same way. No way to a wrong,
stale or backward reply was found.

| fault | how it showed | fix |
| --- | --- | --- |
| One stream that was read slowly held all the capacity for queries | Its client sent about 15,000 lines a second and read 1 MB. From the 7th second, every query of another client was `overloaded` | Reading stops while an eighth of the capacity waits to be written |
| Time that a client's clock had lost, as in a suspend, passed for delay for 1,000 times as long | After a gap of 3 s, every later query on the stream was `overloaded` | Delay is measured against the last second's lines |
| A watch went on believing a server whose certificate was revoked | `bracket watch` printed answers while `bracket query` refused | Reads are guarded, as writes were |
| A malformed briefing could panic the heir, or overwrite another station's evidence | By reading, and then a test | It is ignored |
| `--skew` could loosen the bench's test of truth without limit | By reading | It is at most twice `--clock-error` |
| A guard against retries with shortened deadlines had outlived them | By reading | Removed |

These found nothing:

| trial | result |
| --- | --- |
| Three servers of b98026b replaced in turn, under that release's field and client; 5,100 sensors, 30,109 queries | valid |
| A build with the race detector, through two changes of inventory and six restarts | no race |
| The same build, overloaded with about 50,000 sensors and 75,013 queries, through two drains | no race; nothing wrong, stale, backwards or dropped |
| 6,000 more seeds of the random faults, from 500,000 | all passed |

The field link kept version 1 although it gained the summons and `wire.Unchanged`. An older process ignores the first, and
is greeted instead. It takes the second for a promise of no width, and so pushes more for a few samples. A new version
would have shut every older process out during an upgrade.

## A third reading

The election timers, the throttle, paced greetings, adaptive seeks, patterns, shedding and the driver for time-series databases were
read as they were written. No way to a wrong, stale or backward reply was found. Two ways to needless refusals were.

| fault | how it showed | fix |
| --- | --- | --- |
| Jitter passed for congestion, and the leader ignored seeks through followers while that lasted | 300 stations in 30 processes, uplinks delayed by 0 to 300 ms, one process parted from the leader: 143 refusals over 52 s. With 0 to 100 ms, none; with 120, 37 | dfe5d45 and 0d2a4de |
| The throttle held back an idle site's first large question | The README's first query was refused as `too_slow` on a fresh `bracket up`, twice in two tries. f701e07 answered it. No test asked it of the full grid | 8c274d3, for up to 32 field processes. A larger site still refuses it once |

The first took three tries to show. Stations that all sample on the second leave most steps with no round trip to judge by, and one
parted process may already be on a relay.

| trial | result |
| --- | --- |
| Three servers of f701e07 replaced in turn, the leader first or last, and then the field; 10,000 sensors with recorded signals, an old and a new client. Two runs each with cd8f074 and 8c274d3, 311,744 queries in all | Nothing wrong, late, stale, backwards or dropped. No run was valid: the restarts of the field were not declared as faults, and only their stretches failed |
| d442487 with the race detector, overloaded, through every fault of servers; 419,109 queries | No race; nothing wrong, stale, backwards or dropped; 20,232 late |
| `deadcode -test ./...` | Nothing outside generated code |
| A search for repeated runs of six lines | Imports, tables, generated code, and a few lines of set-up in commands and tests |
| 70 other savings of a small inventory | 40 read the same, 20 were refused with their cause, and 10 differed as their text did |
| A label spelled with a composed accent in one row and a separate one in another | Two values, so a selector finds one sensor of the two. Not mended; the inventory's page now says so |

A mark of service made every server derive its grid again, collect garbage and make new books. They are now carried over (1ae2f8b). On an idle
`bracket up` a mark took 62, 62 and 61 ms of each server's CPU, and now takes 22, 24 and 18. It was not timed under load.

Six files had a second job, and were split. The half-life formula and the delay of a reply were each written twice. In 63 places
a change of state stood in the header of an `if` whose condition did not use it, and now has a line of its own.

`internal/engine` is still one package of over 40 files. Its rounds, lanes and probes share one set of arrays, and a package for each
would have to export nearly all of them.

## A fourth reading

This one was for design, and then for the [safe defaults](../operating/safe-defaults.md). It did not cover the engine's arithmetic again.

| what was found | what was done |
| --- | --- |
| One package of 39 files held every command | A package for each audience: `ask`, `operate`, `site` and `lab`. The test of imports now sees that only `lab` uses the harness |
| Seven packages of tests had their own `must`, and others their own waiting and ports | `internal/testkit/testtool`. The audit keeps its own, since it shares no code |
| The checker's yardstick lay in two other files, and the launcher's data folder among its start and stop | Each has a file |
| The docs' test followed only paths under `internal` | It also checks scripts, names of tests and links |
| The driver for time-series databases had no test, and counted every value at a relative accuracy as wrong | Mended, and tested against Prometheus. The published comparison asked none |
| The console showed a negative field cost after a new inventory | It starts again when the totals fall |
| A change went through if its token was revoked while it waited for its turn, or if that was the first administrator's | Both are refused |
| The Python client forgot revocations when given an older `ca.pem` | It keeps them |
| Two OPC UA tests wrote into the source tree, and their files were committed | They get a temporary folder, and `.ci/run` fails if a test leaves a file |
| `.ci/run` failed on a new machine, since Debian only recommends a module that pymodbus imports | It is installed by name |

| trial | result |
| --- | --- |
| Three servers of 2da445c replaced in turn, over TLS, with an edit at each step | The inventory, its mark and the tokens came through. An older leader stores an export's stamp as an empty label, so an older server's next export has a stale stamp. A newer leader refuses that file, and loses nothing |
| A backup by 2da445c, restored into a new cluster | The same export, apart from the stamp |
| 71 other savings of an export that had missed an edit | None of the 70 that reached the server was accepted |
| 71 of an edited export | 32 read the same, 21 were refused with their cause, and 18 differed as their text did |
| `deadcode -test ./...` | Nothing outside generated code |
| A search for repeated runs of six lines | 53 pairs: imports, declarations, tables, generated code and the set-up of tests |

## A fifth reading

This one took what the fourth had skipped: the engine's arithmetic, `internal/cluster`, and `internal/lab` without the simulation. No way to a false interval was found.

A cluster that had grown from one server could split. Its first server may still have only itself in `--peers`, and with an empty disk it founded at once.
With real processes, it led epoch 65 with inventory version 1, while the other two led epoch 66 with version 2. `TestChaos` never combines lost disks with changes
of servers, and always gives a server the whole list.

| option | why or why not |
| --- | --- |
| Listen for 0.9 s before founding alone, and for as long as a server with a log calls | Chosen. It delays only the first start of a lone server. It does not help if the others are silent |
| A lone leader yields when another leader lists it | A server that was restored alone would lose its later changes when the old ones came back |
| `member add` refuses until the first server lists another | It breaks a documented step, and does nothing for clusters that have already grown |
| Every empty server listens | A removed server that still ran would keep a new cluster from starting |

| left as it is | how it showed | why |
| --- | --- | --- |
| A band narrower than the last digit of a sum is never probed | Eleven readings of 100 and a band of 1e-15, at accuracy 0: a true `too_slow` refusal with no probe. A band of 0.001 is probed | Plans go by the sum's width, which is then zero |
| The checker stands the lower limit in for a NaN, so it would pass a reply that left out the upper one | By reading | The random faults give it another truth, and the audit and a scenario check both limits |

It also found that [a disk of an earlier cluster](../servers/disks-of-two-clusters.md) could undo confirmed changes. The test of lateness and the limit of nine servers were each written twice.

Moving between links without snapshots was read as it was written. Its first form went back to the direct link for any answer, however late, and tried
every second. The table gives refusals in 20 s, from 2 s after that link went bad, for one process of 100 stations in the simulation. Each is one seed.

| the direct link | 3865247 | first form | ca507f8 |
| --- | --- | --- | --- |
| takes 300 ms more each way | 0 | 40 | 0 |
| stalls for 200 ms after a tenth of its messages | 0 | 61 | 5 |
| loses 30% of its messages | 0 | 1,400 | 0 |

In the first 2 s of that loss, ca507f8 refused 276 and 3865247 refused 19. The cause was not found.

Three servers of 3865247 were replaced in turn by ca507f8, under that release's field and client. The run was valid: 3,000 sensors, 14,175 queries.

## A sixth reading

This one took all that came after c3f1fc9: recalled parts, early instants, fallbacks, interim refusals, joined messages, raw sockets, the bound on
generations, changes of inventory, and the coding of contacts. No way to a false interval was found. Each fault has a test that failed first.

| fault | how it showed | fix |
| --- | --- | --- |
| The Go client's `Watch` lent a request's `age_ms` to every round, so a round could speak of an instant before it was asked | By reading | A round has no age |
| A query that lost its round at the last moment, as to a new inventory, was refused from the limits although it had a fallback | By reading. In 1,500 seeds, 30 begun queries got the limits, some of them rightly as `no_quorum` | It is left to its fallback |
| An overdue query that had been met since its last look could be answered without its `list` or `explain` | By reading. In those seeds 25 queries were met and still waiting, and none of them was overdue | A reply without a last look is a refusal |
| An on-demand sensor that was slow when last read had the next query refused at once, however long it had been well | Seed 1000700170, which fails at c3f1fc9 too | The round waits a declared round trip for the read that it has just sent |

A build for this reading tallied each part afresh whenever it was recalled or kept, and compared the two. These are counts over 2,400 seeds, at 7cf090e.

| the part | reads | narrower than a fresh one | wider |
| --- | --- | --- | --- |
| recalled | 490,000 | 5 | 0 |
| kept by its round | 1,220,000 | 7 | 2 |

All five recalled parts lay on a boundary between samples by the later view, and not by the earlier. The others were not traced. Every reply of those
seeds was true. A wider part can make a refusal less than the tightest. The likely cause is that a part does not await a vouch for a sensor that is silent.

49 rules and margins of the new code were taken out, one at a time. The tests of the nearest packages missed 29. The simulation's tests, run with those in two batches,
failed in four places. 27 now have a test of their own. Three of them guard true replies:

- A new inventory drops the evidence of a station whose sensors have changed.
- A broken rate makes a count read its parts again.
- A sample does not reach back past a jump of its station's clock.

Two have none, and cannot make a reply untrue: reading an unsure part again at any frame, and not recalling a sum's part that has been probed.
The simulation's witness is shown the store as it is when a part is recalled, so
only the check of values sees a wrong recall. A planted bug shows that it does.

| trial | result |
| --- | --- |
| 1,200 seeds with a message taken to last 20 ms, not 0.1, so that gaps come under random faults | Nothing untrue. One seed failed by the on-demand fault above |
| A build with the race detector; 2,000 sensors, 4,254 queries and eight changes of inventory | Valid, and no race |
| The planted bugs, with five new ones | All caught |
| `deadcode -test ./...`, and a search for repeated runs of six lines in the new code | Only generated code, imports and the two assembly files |
| 71 other savings of an inventory, and 126 of two exports | None was misread without a word, apart from cells whose text had been changed |

Each step above the field's generation now multiplies the epoch by 32. So three honest returns to older disks of one cluster can reach the bound, and
a fourth then needs the field processes restarted. With doubling that took about fourteen. It was left, since a restore into a new cluster does not multiply.

One gap was found by reading, and was neither reproduced nor closed. When a sensor comes back within its limits, its report tells of its last three samples only.
A second try can speak of an instant up to 5 s old, for which the sensor then stands at its declared limits although it was outside them. Promise 1 assumes that limits hold.
