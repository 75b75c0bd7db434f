# Testing crowds, alarms and outlets on real processes

Someone who wrote none of it tried 63fddcce, on three servers with TLS and a busy machine. Lateness was not judged. Two faults turned up, both in alarms with a margin, and neither was fixed in this test.

## What was found

In both, `max(load) > 100` has a margin of 20. The load goes to 150, and to 90 as soon as a server shows `holds`. The same happens with `each`.

**A restarted server says `no` while the alarm is on.** The leader, which also asks the question, is killed at that moment and started again at once. It shows `no` for about 1.6 s while the others show `holds`, and `bracket publish` passes that on.
That happened in 5 of 29 tries. It did in none of 24 with the kill 1.5 s later, 10 with the restart 2.5 s later, and 16 with no kill.
By reading, `Scheduler.status` keeps an alarm on only if its own book has the hold, although the result's `Uncleared` names it. The others repeat their count after 2 s.

**A hold that was shown is lost for good** if all three servers are killed at that moment. That happened in 3 of 39 tries, and in none of 32 with the kill 0.3 s or 1.5 s later.
A hold is saved after it is shown, by design. The known issues had this only as an alert that does not fire. With a margin, the state also stays `no` until the load passes the limit again.

## What held

| trial | judged |
| --- | --- |
| Crowds of 4,000 queries over 3,000 rising sensors, under kills and pauses, divided and not, and mixed with d92c87f0 | Of 784,467 replies, none was above the truth, too wide, older than 0.7 s, or below an earlier one. That all sensors share one instant was not judged. |
| 143 switchings and changes of a group's number, under faults | No verdict used a replaced number or label, and no answer's version fell. |
| The publisher's Modbus registers meanwhile | No refused or overdue reply had numbers. MQTT was not tried. |
| The proxy meanwhile, with an administrator's token in its environment | No caller with a missing, wrong or revoked token was served. That it ignores a saved sign-in was only read. |
| Tokens, and passwords in sources | No token in use reached a log, a disk, a backup or the audit trail. The passwords were refused. |
| 189 holds and 158 acknowledgements under faults; a script of restores, edits and an emptied disk | No acknowledgement was lost, or passed to another hold. |
| An OPC UA server that is a standby or suspended | All 159 groups were refused. |
| IEC 104 with `proof=required`, a stalled link and another master | None of 72 replies was wrong. |
| A budget of 5 a second, under kills and pauses | It caused 5.1 reads a second, against about 80 with no budget. |

The checkers of crowds, groups, the publisher and alarms caught the errors that were planted in their records.

**Two trials at first tested too little.** A build with coverage showed that fed stations' frames never go to the helpers, so the crowds were run again with Modbus meters. And a judge of missed holds let the next hold stand in for a missed one.

**The uncounted holds** of [the earlier test](testing-the-closed-kinds.md) were looked for again, and 2 of 160 were missed. Each was `pending` twice, then every server restarted, and it was `pending` twice more. No server showed `holds`, so that is as documented.
It fits one of the earlier two. The other met no restart of every server, and was not seen again.

## A second reading of two judges

- **`heal` in `TestChaos`** hides no loss. It still checks afterwards that every confirmed change is kept, and both pinned seeds truly have two logs with changes of their own.
  It does accept an outage: with three servers and only one old disk at a time, 2 runs in 1,000 wait for an operator. It does not check that the other log is set aside.
- **The groups' simulation** hides nothing that was found. It ignores a little more than it says: every version that was proposed before a server started, even one that the server moves to later.
  With a check added that no answer has a lower version than an earlier answer, 100 seeds pass. That check is not in the test.
