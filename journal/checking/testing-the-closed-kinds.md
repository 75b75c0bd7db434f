# Testing the closed kinds on real processes

The fixes of wrong answers were tried by someone who wrote none of them, on unchanged programs and a busy machine. Lateness was not judged. Three wrong answers turned up, and each was fixed.

## What was found

**Two releases applied one log differently.** `Stretch.Join` had changed, and the registry calls it as it applies an entry. So new and old servers gave one ledger different revisions: 164 and 157, after 38 edits.
Nodes agree on a ledger by its revision, so they ignored later ledgers until the lower count had caught up. A dead meter that had read 965 was narrowed to 560, and `max > 600` was answered with no.

- It first showed for one second, as 6 of 63,236 judged bounds in a rolling upgrade. The first guess, a race between a partition and its site, was wrong. The clue was that other breaches stayed unlogged in that same second.
- Builds that printed each revision proved it. A dozen edits of one meter never parted the counts, and an old server that was still up hid the gap, since it remembers last readings.
- With 250 edits of 24 meters in mid-upgrade, a restart and the old server down, it failed 5 times in 5. It held 5 in 5 with those edits before the upgrade, and 3 in 3 after a1518a05.

**A breach could cross an edit of its source.** Breaches were carried to their new keys when the edit was planned. One that committed just after that was lost if its station died too: 5 of 37 readings, and then 16 of 49.
An edit of a label lost none. d77e3b7b held 3 times in 3.

**A Modbus source that was read on demand missed its meter's outage.** With a heartbeat and `poll_ms=11000`, a load of 113 was answered as 286 to 514, twice in two runs. d92c87f0 is wrong there too. Since 41761796 such a source proves too little.

## What held

| trial | judged |
| --- | --- |
| Three servers with credentials and 30 Modbus meters that die, under kills, pauses, edits, restores and rebuilds. Some sites were divided, mixed, or upgraded, taken back and raised. | No bound denied a value that had been shown, but for the first find. Each confirmed edit at level 2 had one audit entry. |
| Alarms, with servers killed, paused and cut off | In 2,789 scrapes no count fell, and none was odd without cause. Two holds of 6 s that overlapped kills were not counted; whether any server could see them was not settled. |
| On-demand sensors that drift past their limits unread for 70 s, also across a restart and a move | No wrong bound. |
| 100,000 silent sensors narrowed at once, restarted and rebuilt | The former limits were kept. |
| Ten older Modbus cases of late replies and heartbeats, with `sole_master` and `reports_loss` stated | All held. |
| MQTT and Sparkplug with `prompt_delivery`, with the station paused and restarted | None of 215 answers hid its age. |

The checkers of the first two rows caught the errors that were planted in their records. OPC UA, IEC 104, budgets and full disks were not tried.
