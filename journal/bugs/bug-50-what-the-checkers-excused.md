# The checkers excused too much, and some seeds failed

**Found by** the reading of the tests' history, and by new seeds of the simulation.

| what | cause | now |
| --- | --- | --- |
| `sampled_after` was excused for any sample that outlasted its period. | It was meant for stopped clocks, but covered slow lines too. | The excuse is gone. It had hidden [a wrong answer](bug-23-clocks-that-stand-still.md). |
| A bad reading ended the stretch that the checker demanded. | The product had been mended, and the checker only allowed for that. | `TestStretchMustOutlastBadReadings`. |
| `version` is constant within a generation. | | Nothing was lost: the rules "older reading" and "older than acknowledged" of `TestEachRule` have equal versions, and go by each sensor's report. |
| Seed 3000020947 refused an owed answer. | A row that answered a probe waited for its vouch for several 70 ms samples, and reaches only one back. | Such a probe gets a report. The seed is in `TestLateReadSeedsThatOnceFailed`. |
| Seed 505169 refused one 10 s after all had healed. | After a loss of time, a server probed for a sample 9 s ahead, and that probe stood in for all others. | A loss of a second makes the stations' clocks unknown instead. |
| Seed 1000500160 dropped a sensor. | A [copy restarted its silence](bug-41-silent-sensors-not-counted.md). | `TestCopyOfASilentStationDoesNotRestartItsSilence`. |

**Uneven links.** `TestUnevenLinksDoNotKeepAPartedProcessOffItsSpare` failed on 2 of 40 other seeds, with one needless refusal. Without its cut it refused nothing in 16 minutes.
The processes do reach their spares, but that can take 1.2 s of the 1.5. Only then does the round find that the samples near a boundary leave it too wide,
in one seed by 3 in 600, and it moves its instant with less than a round trip left.
[The fixes of bug 44](bug-44-refusals-beside-faults.md#tracing-the-rest) mended that a quarter of an hour later, unnoticed. Just before 095d373, seeds 20, 30 and 75 of the first 80 fail. With it none does, nor any of 140 at 551d680.
The test now runs those three seeds too.

**Not reproduced.** One check of a record from real stations had flagged one `explain` row, of 76.695 to 77.404 for 76.679, and kept nothing else of it.
Two more runs on Modbus, IEC 104 and OPC UA mocks, with jitter, edits, pauses and restarts, found no false row among 34,550.

**The link's decoder** had a fuzz test of its own. `FuzzFieldLink` also gives what it accepts to three servers and a field process.
