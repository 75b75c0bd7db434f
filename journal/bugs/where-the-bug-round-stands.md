# Where the bug round stands

The round began with a list of 33 kinds of bug at e5d2cb5c, and the numbers here are that list's. [Known issues](../../docs/known-issues.md) has each open symptom, with its test.
[The last checks](../checking/the-last-checks-of-the-bug-round.md) say what was run on the final code, and [what the fixes cost](../checking/what-the-bug-round-cost.md) has the figures.

**Bugs remain, and the last testers still found new ones.** "Shown unfixable" means that a second reader agreed with the proof.

| bug | fixed | what is left |
| --- | --- | --- |
| 1, moved meters | Every form on the list, and many that testers found: [parts of a unit](the-parts-of-a-unit-did-not-exclude-each-other.md), also [under a host name](a-part-of-a-unit-hid-behind-a-host-name.md), [a shared gateway](a-moved-unit-took-its-neighbours-late-reply.md), [a woken holder](a-woken-holder-polled-beside-its-standby.md), [loans](only-the-lender-knew-of-a-loan.md), [an emptied station](an-emptied-station-polled-on-after-a-cut.md), most clones and [most restores](an-edit-ended-the-wait-for-an-heir.md). | **Shown unfixable:** [a clone of a running disk, a restore past a process that has been away ever since, and a woken holder's small stray](a-process-that-is-cut-off-must-go-on-polling.md), and a restore to before a meter was added. **Tried and failed:** [a unit that is gathered at a stopped process and parted again](../checking/the-last-seeds-of-the-bug-round.md#two-masters-of-a-unit). **Not reached:** part of a unit that moves under another IP address, port or unit number, whose cure needs a new option; a rollback to before a station's first read, or two assignments in a row after such a restore; and two moves at once below level 3. |
| 2, 4 and 5, dates, ages and verdicts | Every form on the list, [linked devices across a lone server's pause](a-lone-server-trusted-linked-devices-across-a-pause.md), and [the read that a replaced process had put off](a-replaced-process-made-the-read-that-it-had-put-off.md). | **Not reached:** that read, if the process is cut off. |
| 3, fed values | All. | |
| 6 to 11, changes, alarms, alerts, summaries and the trail | Every form on the list, and later [a paused lone server](a-lone-server-showed-results-from-before-its-pause.md), [two askers](an-acknowledgement-lapsed-between-two-askers.md), [a lost label](a-lost-label-blinded-an-alarm.md), [a slow leader's entries](a-slow-leader-hid-its-entries.md), [an early summary](a-summary-was-complete-too-soon.md) and [a server that missed an edit](a-server-that-missed-an-edit-ended-an-alarm.md). | **Tried and failed:** [a hold can outlast its question](a-hold-outlasted-its-question.md) while there is no leader. **Not reached:** that missed edit, if the log takes nothing more. During an upgrade, an old leader can still lose one kind of acknowledgement. |
| 12, misread files | Every form on the list, and many more of DNP3 analogs with no `type`. | **Tried, and only narrowed:** such an analog [loses its fraction](a-verdict-on-a-dnp3-float-was-final.md) while its outstation refuses floats, or its value flickers. |
| 13, known losses | All but those beside, and later [a reboot with no battery clock](a-machine-with-no-battery-clock-missed-a-jump.md) and [a backup of full disks](a-backup-left-out-what-full-disks-had-kept.md). | **Shown to be trades:** [disks that take no write](disks-that-take-no-write-are-a-trade.md), and [the last seconds before a power cut](the-last-seconds-before-a-power-cut-are-a-trade.md). **Not reached:** that reboot, if no server knows the time either. A trial still guesses about a source that lacks its fact. |
| 14, the other admitted wrong answers | [Five](../checking/five-admitted-rows-on-real-processes.md) and [the rest](../checking/the-other-admitted-rows-on-real-processes.md) were tried on real processes, and those entries say which were fixed. | **Not reached:** three of them were never tried on real processes. |
| 15 to 19, crashes, holes and blind partitions | All. | |
| 20, collapse under load | The gate, a restarted station, a long wait, and [a narrow link](a-narrow-link-stopped-almost-all-answers.md) down to 80% of its need. | **Tried and failed:** half of the need, links under about 20 kbit/s, the first wave of a jam, the first second of [a flood under many names](a-flood-under-many-names-harmed-others.md), and [two stalls that outlast themselves](a-stall-of-a-narrow-line-outlasted-itself.md). One of those, a standby pair's, is worse than in the release. |
| 21 to 24, and 28 to 30 | All. | |
| 25, ages | The forms on the list, and `tail` is [valid with an age](an-age-overloaded-the-planner.md). | **Tried and failed:** about one large count in 1,000 is refused at a still. **Not traced:** aged `trip` is sometimes dear, and not valid. |
| 26, lost sensors and report numbers | A dead linked device, a retired sensor's rate, report numbers within a partition, [a restart's first reads](a-round-waited-for-a-sample-from-before-a-restart.md) and [two brief silences](two-brief-silences-counted-as-a-loss.md). | **Not reached:** report numbers between partitions at level 1, and a lost station that nobody asks about, or that a division uncounts. |
| 27, lateness and loose refusals | Long labels, a long deadline in a crowd, `spread`, [decisions about when-asked meters](a-decision-about-when-asked-meters-was-refused.md), deadbands on divided sites, and mostly [a Go client with thousands of refusals](large-refusals-were-slow-to-read.md). | **Tried and failed:** [lateness at twice a server's capacity](../checking/the-checks-under-pressure-after-the-work-on-speed.md). **Not reached:** a flood of POSTs, and the open bounds of an unread on-demand sensor. |
| 31, tests that hide bugs | [Most are strict again](../checking/tests-that-did-not-look.md), and [24 more known issues have expected failures](../checking/expected-failures-for-the-known-issues.md). | **Not reached:** a search with servers of two releases, 2,000 seeds of the dear searches, and one independent check on real processes. Some known issues still have no test. |
| 32, the manual | Its pages agree, and it is about as long as the release's. | **Not reached:** most of the 14 weakened promises are listed as known issues, and are not kept. |
| 33, the other admitted rows | A few, beside the fixes above. | **Mostly not reached.** One large alarm can still starve the servers, and has only [a limit](one-alarm-starved-the-servers.md). |

## What the fixes made worse

Each of these is the price of ending a wrong answer, and is a known issue or a step in the changelog.

- A standby pair with thousands of points recovers slowly from a stall of a narrow link.
- A Modbus gateway whose units a move has shared out takes three requests for each moving value.
- A new Modbus unit or RTU is not read until about 8 s after all the servers have restarted.
- A meter that is rewired to another device waits, if either has a host name and they share a port and a unit number.
- After a restore, the first move or assignment of a station that the backup had never read waits for its process, or for `bracket process stopped`.
- A DNP3 analog with no `type` takes more requests, and a restless whole number is unknown for its station's first reads.
- After a reboot with no battery clock, a server's clock that was set back can mark a sound rate as broken.
- At level 1, an alarm that a new query ends now ends 4 s later, and one form of it can stay on.
- A lone server waits for its witness before it answers about its own machine's linked devices.
- New limits refuse an `--each` question over 150,000 sensors, and groups with over 1 MiB of names.

## Leads

Nobody has shown these on real processes, unless it says so. Almost every fix of moves or of DNP3 brought a new find, so look there first.

**Moves and the field**

- Seen once each: a standby pair ended with one station each of a unit. A move waited for a process that `process list` did not name. A moved meter went unread for 15 s around a lone server's restart.
- Seen once: two processes polled one device for a second or two on a site that was half upgraded. A hundred runs with every program upgraded showed none.
- Meters that are moved after a standby's takeover neither wait for the paused holder nor are read warily. No wrong answer came of it.
- A gateway that is spelled in two ways is not known to be shared out. A restored ledger may list a pair that has been dissolved.
- A station that moves to another partition during a cut is told only by a count, which busy stations can mask.
- A station's clock that runs fast on a long link is not allowed for when it dates saved readings.
- A DNP3 marker that takes over a second may keep an outstation unread. DNP3 has met only mocks, and OPC UA's standby servers only their own test.
- Seen: bytes towards the field double or triple on a limited link, and stay high for over 40 s.
- The refusal of when-asked sensors for a period after the servers start may concern only simulated sensors.

**The registry, alarms and the console**

- Seen once: an acknowledgement renumbered two holds 17 and 39 s after they began. That was before the last fix of holds' numbers.
- A switching that empties one sum of a standing question is taken, and leaves that alarm unknown, as the manual says.
- An aged question's later round could speak of a time that a summary has already called complete.
- Seen once: signing out with no majority, and closing the tab, left the sign-in valid with no warning.
- `TestAHoldKeepsItsNumberUntilItEndsOrChangesItsMeaning` passes its 50 seeds just at its limit, and larger samples fail that check.
- `TestWhatEachEditDoesToAnAcknowledgedAlarm` and `TestEveryEndOfASignInReachesAServerPartedFromTheLeader` have failed on a starved machine, as have two other tests of real servers, when one said that it had not caught up.
- The packages carry no licence text of any dependency.

**Queries, load and healing**

- Seen once each: an `overloaded` refusal used an older instant. A divided site took 30 s to recover from a stall and then a lost server. A flood with long deadlines, beside cut stations, made servers unready.
- Seen by two checkers: too few sensors count as unreachable while a partition does not reply, and sometimes too many. One station's Modbus sensors stayed unreachable for 11 s after a one-way cut had ended.
- On divided sites, 6 of 240 random questions with deadbands are refused otherwise than on a whole one. They are ranks, or a max with no dead meter.
- Seen on a noisy host: servers of one core, asked 5,000 new counts a second, answered 40 to 80% after stalls.
- Seen: beside a dead meter, a refused sum names sound on-demand meters as blockers.
- A link that lets one beat through in each 10 s is never timed as cut.
- A partition that answers from one current holder is still rebuilt after 10 s if the other two lag or are lost, which may cause a brief refusal.
- [The work on speed](../checking/where-the-work-on-speed-stands.md#leads) has left leads of its own.
