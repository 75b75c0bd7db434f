# The last checks of the bug round

These checks found two wrong answers, and both are fixed: [a backup of full disks](../bugs/a-backup-left-out-what-full-disks-had-kept.md), and [linked devices across a pause](../bugs/a-lone-server-trusted-linked-devices-across-a-pause.md).
[The seeds](the-last-seeds-of-the-bug-round.md) and [the costs](what-the-bug-round-cost.md) have entries of their own.

Most ran on d8252913. Five small fixes followed it, and each section says which code it had. Our machine lost about half of its time to its host, so whatever depends on a deadline was judged on a quiet one.

## A record against the promises

A tester who wrote none of the code made 18 runs on real processes, at d8252913 and 1f18dcf1. They had one, three and five servers, whole and divided, and twelve had credentials.
The faults were kills, pauses, cuts, stopped clocks, and old, empty and full disks, beside edits and restores. The sites had 32 to 300 sensors.

| what was judged | how many | offences |
| --- | --- | --- |
| Truth, width and dropped sensors | 134,709 replies | 67 were untrue, all from the pause of linked devices. |
| Order | 121,333 replies | None. |
| Older instants; when-asked reads | 11,867; 6,308 | None. |
| Alarms' states; summaries; audit entries | 686,569; 5,675; 5,001 | Seven holds showed a second number, and kept their acknowledgements. |
| Requests after a revocation; scoped writes | 6,486; 1,737 | None. |

It also saw 611 refusals that named no blocker, which is known. The count of unreachable sensors was too low 279 times, mostly beside an unheard partition, and too high 42 times, which is not traced.
Its checker caught 3,683 of 4,238 planted errors. Only half of the queries were answered on those cores, so it judged no deadline, and tightness only 81 times.

After the fixes, the tester tried ten forms of the backup, and all held. We repeated its runs of the pause, and none of about 10,000 replies was untrue.
One of those runs also said once that an answer left out a silent sensor's limits. It did so before the second part of that fix too. The tester had put such an offence down to its harness, and we did not trace it.

Another tester judged about ten million replies at full size at b8fdbc17, through narrow links, stalls and floods. None was wrong.

## The cases

| cases | code | run | held | the rest |
| --- | --- | --- | --- | --- |
| The round's own | d8252913, and ddc64992 for those that we repeated | 129 | 125 | Three have outdated set-ups, and their successors hold. One is the trade about disks that take no write. |
| `known/mended` | the same | 130 | 130 | |
| Earlier rounds' | b8fdbc17, and later code for those that we repeated | 400 | 383 | See below. |

Of the first two rows, 20 failed or proved nothing on the starved machine, and held at a second try. Nine of those, and the 13 that need five cores each, had the quiet machine. So did four of the earlier rounds', of which 40 needed a later try.
Three of the round's cases were not run: two that make a release, and one about the bench. Nor were the 19 earlier cases of stress.

| earlier cases that did not hold | why |
| --- | --- |
| Loose refusals, lateness behind a proxy, a paused watch reader, and lateness after a blackout | They are known issues. |
| `moved-back-goes-backwards` | Its meter moves from a process that is cut off, and so now waits, by design. It has no successor. |
| `two-pauses-pass-an-old-sample-as-new` and `stalled-link-passes-the-scadas-old-reply` | `sampled_after` now needs two periods, as the changelog says. Both hold with that deadline. |
| `lost-server-ends-an-alert` | A server now says for a moment that it cannot confirm its questions when its leader is paused, and the case crashes on that. It holds if it asks again. |
| `restart-drops-a-shown-no` and `silent-partition-uncounts-out-of-service` | The release fails them in the same way on the starved machine. They were not tried on a quiet one. |
| `overload-outlasts-a-field-restart` | Its control has failed since d92c87f0. |
| Four heavy ones, about memory, a large backup and an interrupted issue of keys | They ran out of time, or failed their controls. |
| Two that need nginx | It was not installed. |

## The upgrade

`audit/upgrade.sh` took a site from the real e5d2cb5c, back, and up for good, under 90,114 queries from that release's Go client. On a quiet machine, at a156a393 and ddc64992, the audit passed in two runs from level 2 and four from level 1, with no late reply.
In one run from level 1, one sender called its own share not valid. We had not kept its log, and three more runs did not show it again.

At 1f18dcf1, that release's Python client and command asked about three Modbus registers and a linked device of that release, whose values climb steadily. Servers and then field processes went up one at a time, the level was raised to 3, and the device was restarted.
From level 1, all 3,023 queries were answered, and from level 2 all 2,650. None was wrong or went backwards, and at level 2 an acknowledged alarm stayed so.

## Stored data

Each real release ran three servers over TLS, with 2,006 sensors and a Modbus station. As far as it could, it stored a mark of service, tokens, a revocation, a question, an acknowledgement, a group's number, an audit trail, replies and a reading outside the limits.
Half were killed and half were stopped. 1f18dcf1 then opened their disks, tried their exports and device folders, and restored their backups on empty disks. We compared the contents at every server.

| release | df31a54 | bd47c2e | 2807d74 | 8a76d5be | d92c87f0 | e5d2cb5c |
| --- | --- | --- | --- | --- | --- | --- |
| checks, all of which held | 27 | 34 | 37 | 37 | 37 | 49 |

Two needed a second run. In one, a starved server said that it had not caught up. In the other, two servers did not give 401 to a revoked token just after the restore, and we had not kept what they did give. Two more runs gave 401 at once.
