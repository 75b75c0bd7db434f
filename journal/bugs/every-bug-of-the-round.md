# Every bug of the round on correctness

"Fixed" means that a bug's cases, or their successors, hold. The forms that are still open are in [the known issues](../../docs/known-issues.md), or in the bug's own entry.
No whole bug has been shown to be unfixable. [Where the round stands](where-the-round-on-correctness-stands.md) names the forms that have, and gives the final checks.

## The bugs that were known at 8a76d5be

| bug | what went wrong | state | entries |
| --- | --- | --- | --- |
| 1 | Confirmed changes are lost | Fixed | [1](bug-r3-01-confirmed-changes-lost.md) |
| 2 | A rate or limit that is known to be false is relied on | Fixed, but other forms are open | [1](bug-r3-02-false-rates-and-limits.md) |
| 3 | Limits settle a decision before its sensor is heard | Fixed, but other forms are open | [1](bug-r3-03-unheard-limits-complete-a-decision.md), [2](bug-r3-03-verdict-before-a-reading.md) |
| 4 | A plain MQTT topic gives a dead, old or other value | Fixed, but other forms are open | [1](bug-r3-04-plain-topics.md) |
| 5 | A polled device's old or blank value passes as new | Fixed, but other forms are open | [1](bug-r3-05-lag-and-rounding.md), [2](bug-r3-05-one-beat-proves-nothing.md), [3](bug-r3-05-opcua-stamps.md) |
| 6 | An edit or a spelling changes what a question means | Fixed | [1](bug-r3-06-an-edit-changes-a-meaning.md) |
| 7 | A file is misread | Fixed, but other forms are open | [1](bug-r3-07-misread-files.md) |
| 8 | An alarm fires or ends at the wrong time | Fixed, but other forms are open | [1](bug-r3-08-alert-rules-guess-the-order.md), [2](bug-r3-08-histories-traced.md), [3](bug-r3-08-last-failing-histories.md), [4](bug-r3-08-pending-group-stays.md), [5](bug-r3-08-servers-say-when-an-alarm-ends.md), [6](bug-r3-08-unseen-stop-lengthens-a-run.md), [7](bug-r3-08-wait-counts-a-slow-round.md) |
| 9 | Something old or partial is shown as current and whole | Fixed | [1](bug-r3-09-console-shows-old-or-partial.md), [2](bug-r3-09-history-hides-a-yes.md), [3](bug-r3-09-reply-with-no-id.md), [4](bug-r3-09-watch-stays-quiet.md) |
| 10 | A fed sensor's newer value is dropped | Fixed, but other forms are open | [1](bug-r3-10-excursion-that-is-no-sample.md), [2](bug-r3-10-newer-fed-value-dropped.md) |
| 11 | An old Sparkplug value seems fresh | Fixed, but other forms are open | [1](bug-r3-11-old-sparkplug-values.md) |
| 12 | A device's reply is taken for another's | Fixed, but other forms are open | [1](bug-r3-12-gateway-crosses-replies.md), [2](bug-r3-12-held-up-scada-reply.md), [3](bug-r3-12-strays-and-made-up-refusals.md) |
| 13 | The record of replies has a gap that it does not admit | Fixed, but other forms are open | [1](bug-r3-13-gaps-not-admitted.md), [2](bug-r3-13-lone-folder-put-back.md), [3](bug-r3-13-pages-skip-replies.md) |
| 14 | A jump goes unnoticed | Fixed, but other forms are open | [1](bug-r3-14-device-hides-a-steady-climb.md), [2](bug-r3-14-jump-across-a-restart.md), [3](bug-r3-14-jumps-that-went-unnoticed.md) |
| 15 | A sample is dated too late | Fixed, but other forms are open | [1](bug-r3-15-backlog-after-a-stop.md), [2](bug-r3-15-relayed-reply-does-not-age.md), [3](bug-r3-15-samples-dated-too-late.md) |
| 16 | Narrowed limits deny a reading | Fixed, but other forms are open | [1](bug-r3-16-narrowed-limits-deny-a-reading.md) |
| 17 | One point counts twice | Fixed, but other forms are open | [1](bug-r3-17-twins.md) |
| 18 | Epochs are taken for times of day | Fixed, but other forms are open | [1](bug-r3-18-epochs-taken-for-times.md) |
| 19 | A reading outside the limits is lost with the disks | Fixed, but other forms are open | [1](bug-r3-19-readings-lost-with-disks.md), [2](bug-r3-19-recalled-readings.md) |
| 20 | Rounding gives a wrong result | Fixed | [1](bug-r3-20-rounding.md) |
| 21 | Wrong answers that the manual calls assumptions | Open | [1](bug-r3-21-more-than-one-witness.md), [2](bug-r3-21-polled-values-with-no-sign-of-age.md), [3](bug-r3-21-same-bytes-from-brokers-and-opcua.md) |
| 22 | One query kills every server | Fixed | [1](bug-r3-22-a-limit-past-every-float.md) |
| 23 | Requests exhaust a server's memory | Fixed | [1](bug-r3-23-requests-exhaust-memory.md) |
| 24 | A client hangs | Fixed | [1](bug-r3-24-forks-hang-or-cross-answers.md), [2](bug-r3-24-go-client-spins.md), [3](bug-r3-24-mistake-hangs-a-pool.md), [4](bug-r3-24-signal-hangs-a-query.md) |
| 25 | One caller or one restart stops the answers for all | Partly fixed, and shown only in simulation | [1](bug-r3-25-dividing-in-steps.md), [2](bug-r3-25-one-caller-stops-the-others.md) |
| 26 | A revocation is held off or missed | Fixed, but other forms are open | [1](bug-r3-26-revocations.md), [2](bug-r3-26-revoked-token-in-hand.md), [3](bug-r3-26-unreachable-sensor-kept-its-sample.md) |
| 27 | Sound polled devices are not read | Fixed, but other forms are open | [1](bug-r3-27-dead-rtu-fills-the-line.md), [2](bug-r3-27-markers-starve-a-meter.md), [3](bug-r3-27-noise-taken-for-a-pause.md), [4](bug-r3-27-repaired-node-waits.md), [5](bug-r3-27-shared-folder.md) |
| 28 | Sound publishers are not read | Fixed, but other forms are open | [1](bug-r3-28-sound-publishers-not-read.md) |
| 29 | Sound fed and linked sensors are not read | Fixed, but other forms are open | [1](bug-r3-29-fed-sensors-not-read.md), [2](bug-r3-29-linked-sensors-not-read.md) |
| 30 | A caller gives up although a server could answer | Fixed, but other forms are open | [1](bug-r3-30-clients-rules-differ.md), [2](bug-r3-30-clients-stay-on-a-bad-connection.md), [3](bug-r3-30-long-ranking-in-python.md) |
| 31 | Full disks or a lost partition stop too much | Fixed, but other forms are open | [1](bug-r3-31-full-disks-stop-too-much.md) |
| 32 | A token overspends its budget | Fixed, but other forms are open | [1](bug-r3-32-budgets.md) |
| 33 | A reply has the wrong count, reason or width | Open | [1](bug-r3-33-counts-and-reasons.md), [2](bug-r3-33-what-is-left.md) |
| 34 | A query is refused needlessly | Fixed, but other forms are open | [1](bug-r3-34-failed-read-dated-samples.md), [2](bug-r3-34-four-requests-on-demand.md), [3](bug-r3-34-held-back-probe.md), [4](bug-r3-34-idle-station-keeps-a-stop-to-itself.md), [5](bug-r3-34-looks-starve-other-queries.md), [6](bug-r3-34-needless-refusals.md), [7](bug-r3-34-news-of-a-return-not-asked-for.md), [8](bug-r3-34-no-bounds-between-centres.md), [9](bug-r3-34-no-last-call-beside-a-slowed-sensor.md), [10](bug-r3-34-the-older-known-issues.md), [11](bug-r3-34-two-askers-split-the-votes.md) |
| 35 | A reply is late, or an error in place of a refusal | Partly fixed | [1](bug-r3-35-modbus-lines-that-stay-full.md), [2](bug-r3-35-no-refusal-for-a-new-selector.md), [3](bug-r3-35-refusals-of-the-desk.md) |
| 36 | A sound rate is marked as broken | Fixed, but other forms are open | [1](bug-r3-36-gateway-hiccup.md), [2](bug-r3-36-verdicts-on-jumps.md) |
| 37 | An operator's tool misleads | Fixed | [1](bug-r3-37-console-misleads.md), [2](bug-r3-37-tools-that-mislead.md) |
| 38 | An ordinary source is refused with a false cause | Fixed | [1](bug-r3-38-false-causes-for-mqtt-sources.md) |
| 39 | Tests hide bugs | Partly fixed | [1](bug-r3-39-audit-rejects-a-stalled-refusal.md), [2](bug-r3-39-planted-bugs-and-races.md), [3](bug-r3-39-planted-bugs-slipped-past-their-seeds.md), [4](bug-r3-39-seeds-of-the-final-searches.md), [5](bug-r3-39-stalls-rest-a-live-unit.md), [6](bug-r3-39-trials-dropped-late-replies.md), [7](bug-r3-39-untraced-seeds-of-the-feeders.md) |
| 40 | The manual's pages disagree | Fixed | [1](bug-r3-40-pages-disagree.md) |
| 41 | Faults that had no case | Partly fixed | [1](bug-r3-41-breach-lists-queue.md), [2](bug-r3-41-idle-stream.md), [3](bug-r3-41-small-faults-of-the-mqtt-client.md) |

## The bugs that were found since

A find with the same cause as a bug above is in that bug's entries.

| bug | state |
| --- | --- |
| [An alert outlasted a question that was replaced just after a hold](bug-r3-new-alert-outlasts-a-quick-replacement.md) | Fixed, but other forms are open |
| [A Sparkplug metric got the value of one whose alias 0 was left out](bug-r3-new-alias-zero.md) | Fixed, but other forms are open |
| [A birth overtakes data within one tick of its node's clock](bug-r3-new-birth-overtakes-data-within-a-tick.md) | Open |
| [A broker under two names counted a meter twice](bug-r3-new-broker-under-two-names.md) | Fixed, but other forms are open |
| [A chart stayed on show after its token was revoked](bug-r3-new-chart-outlasts-its-token.md) | Fixed |
| [Checks of jumps overfilled a Modbus line](bug-r3-new-checks-of-jumps-overfill-a-line.md) | Fixed, but other forms are open |
| [A cleared scale register multiplied a dead meter's value](bug-r3-new-cleared-scale-register.md) | Fixed, but other forms are open |
| [A client kept a balancer's connection to a server that was cut off](bug-r3-new-client-keeps-a-refusing-connection.md) | Fixed |
| [A coordinator sent a refusal whose rate had been refuted](bug-r3-new-coordinator-keeps-a-refuted-refusal.md) | Fixed |
| [A doubt between fed values hid one that was outside the limits](bug-r3-new-doubt-hides-an-excursion.md) | Fixed, but other forms are open |
| [The end of an earlier excursion dropped a marked reading](bug-r3-new-earlier-end-drops-a-marked-reading.md) | Fixed |
| [One edit ended an alarm wrongly, and another failed to end it](bug-r3-new-edits-and-the-end-of-an-alarm.md) | Fixed, but other forms are open |
| [Empty servers refused the backup of a site that had run on them](bug-r3-new-empty-servers-refuse-a-backup.md) | Fixed |
| [An estimate took a null date for an export with no time in it](bug-r3-new-estimate-null-date.md) | Fixed |
| [An estimate stopped at its last question](bug-r3-new-estimate-stops-early.md) | Fixed, but other forms are open |
| [An estimate trusted a rate that its own export broke](bug-r3-new-estimate-trusts-a-false-rate.md) | Fixed |
| [An estimate replayed readings that were yet to come](bug-r3-new-estimate-uses-later-readings.md) | Fixed |
| [The scope of an expired token blocked an edit](bug-r3-new-expired-scope-blocks-an-edit.md) | Fixed |
| [A linked sensor with a fractional period passed an old sample as new](bug-r3-new-fractional-linked-period.md) | Fixed |
| [A good quality hid a bad one beside it](bug-r3-new-good-quality-hides-a-bad-one.md) | Fixed |
| [An RTU's groups were timed and rested as one](bug-r3-new-groups-shared-one-part.md) | Fixed |
| [A station never forgot a linked device](bug-r3-new-hub-never-forgets-a-device.md) | Fixed |
| [Hung disks, stale copies and unconfirmed removals](bug-r3-new-hung-disks-and-stale-copies.md) | Fixed |
| [The judge missed a sample that a device took again](bug-r3-new-judge-missed-a-sample-taken-again.md) | Fixed |
| [A jump lost its verdict when its sensor was listed again](bug-r3-new-jump-across-two-lists.md) | Fixed |
| [A reply rested on a limit that nobody checked](bug-r3-new-limit-that-nobody-checks.md) | Fixed, but other forms are open |
| [A read that is lost just after a stall is repeated late](bug-r3-new-lost-read-after-a-stall.md) | Open |
| [Markers made a jittery unit miss its periods](bug-r3-new-markers-delay-a-sample.md) | Fixed, but other forms are open |
| [A full disk marked only 10,000 breaches](bug-r3-new-marks-stop-at-ten-thousand.md) | Fixed, but other forms are open |
| [A refusal lacked its reachable part](bug-r3-new-missing-reachable-part.md) | Fixed, but other forms are open |
| [A lone server joined samples from both sides of its pause](bug-r3-new-near-and-far-across-a-stop.md) | Fixed, but other forms are open |
| [A newer backup brought a revoked token back](bug-r3-new-newer-backup-revives-a-token.md) | Fixed, but other forms are open |
| [A reply's number ended the debt of a later master](bug-r3-new-number-ended-a-later-debt.md) | Fixed, but other forms are open |
| [The end of an old excursion dropped a reading that an edit had left out](bug-r3-new-old-end-drops-a-left-out-reading.md) | Fixed |
| [A paused server listed old standing questions as current](bug-r3-new-old-questions-listed.md) | Fixed |
| [Losing the majority ended the alert for sensors outside their limits](bug-r3-new-outage-ends-a-range-alert.md) | Fixed |
| [A server that wakes from a pause shortens a run of yes](bug-r3-new-paused-server-shortens-a-run.md) | Fixed, but other forms are open |
| [A proxy's refusal blinded each client](bug-r3-new-proxies-that-refuse.md) | Fixed |
| [Python gave a refusal for a request that was too large](bug-r3-new-python-refuses-a-huge-request.md) | Fixed |
| [A read with a broken rate outlasted its period](bug-r3-new-read-outlasts-its-period.md) | Fixed |
| [A rebuild ended an alarm](bug-r3-new-rebuild-ends-an-alarm.md) | Fixed, but other forms are open |
| [Two releases added up different sensors](bug-r3-new-releases-take-other-sensors.md) | Fixed |
| [A removed server whose disk was full causes an election](bug-r3-new-removed-server-causes-an-election.md) | Open |
| [Another name for an OPC UA server thawed its frozen values](bug-r3-new-renamed-opcua-server.md) | Fixed, but other forms are open |
| [A device that restarted in mid-handshake was locked out](bug-r3-new-restart-in-mid-handshake.md) | Fixed |
| [A dry run of a restore named version 0](bug-r3-new-restore-dry-run-says-version-0.md) | Fixed |
| [A retired sensor's broken rate came back](bug-r3-new-retired-sensors-rate-comes-back.md) | Fixed, but other forms are open |
| [An operator with a scope could use up the site's columns](bug-r3-new-scoped-operator-takes-every-column.md) | Fixed |
| [A second interrogation blinded a busy RTU](bug-r3-new-second-interrogation-refused.md) | Fixed, but other forms are open |
| [The sensor link's sockets lost devices, or held up their station](bug-r3-new-sensor-link-sockets.md) | Fixed, but other forms are open |
| [A short stop left a silent fed sensor too narrow](bug-r3-new-short-stop-and-a-fed-rate.md) | Fixed |
| [A breach that a reply has shown is missed later](bug-r3-new-shown-breach-is-missed.md) | Open |
| [A sensor stayed silent for good after its station began afresh](bug-r3-new-silent-for-good-after-a-rival.md) | Fixed |
| [A gateway's slow refusal counted as its device's answer](bug-r3-new-slow-refusals-starve-a-line.md) | Fixed, but other forms are open |
| [One sensor's short heartbeat blinded its topic](bug-r3-new-slow-topics-and-bridges-copies.md) | Fixed, but other forms are open |
| [A device with a small MTU stayed silent after its station's outage](bug-r3-new-small-mtu-silences-a-device.md) | A limit, which the manual now states |
| [A server that restarted lost the last readings, if a snapshot came before its copy](bug-r3-new-snapshot-before-the-copy.md) | Fixed |
| [A request whose body stalled was called a mistake](bug-r3-new-stalled-body.md) | Fixed |
| [A stretched limit capped an on-demand meter for a minute](bug-r3-new-stretched-limit-caps-a-meter.md) | Fixed |
| [A topic that two rows read with different options was summed twice](bug-r3-new-topic-twins-with-other-options.md) | Fixed, but other forms are open |
| [Two releases waited for each other after a rollback](bug-r3-new-two-releases-after-a-rollback.md) | Fixed, but other forms are open |
| [A node that could not be decoded blinded its whole request](bug-r3-new-undecodable-node.md) | Fixed |
| [A wall forgot the other servers](bug-r3-new-wall-forgets-servers.md) | Fixed |
| [What old disks and wrong clocks leave unknowable](bug-r3-new-what-old-disks-cannot-know.md) | Open |
| [A withheld verdict named no blocker](bug-r3-new-withheld-verdict-names-no-blocker.md) | Fixed, but other forms are open |
| [A process that gained a station lost its witness](bug-r3-new-witness-lost-with-a-new-station.md) | Fixed |
