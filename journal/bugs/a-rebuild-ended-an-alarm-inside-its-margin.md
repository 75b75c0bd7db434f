# A rebuild ended an alarm inside its margin

**Found by** a developer, in trying the admitted row W24 on real processes.

**How it showed.** An alarm above 80 with a margin of 20 was on, and the load had fallen to 70. After every disk was lost and a backup was restored, all three servers said `no`.

**Cause.** A question that appears in the registry was taken to be new, so all its alarms were known to be off. A restored one is not new, and a backup has no alarms.

**Wrong guess.** An earlier check saw `unknown` twice, and so did our first case. A server that has only just started doubts every alarm, so the bug needs a few seconds between the founding and the restore.

**Fix.** The registry notes the revision of a restore, and a question that it brings begins as it does after a restart of all servers: `unknown` inside its margin.

**Cost.** A restored alarm that was off is also `unknown` until its value leaves the margin. The acknowledgement is still forgotten, so someone must look again.

**Tests.** `TestOnlyARestoredAlarmBeginsInDoubtInsideItsMargin`, and known/mended/rebuild-ends-an-alarm-inside-its-margin.case. Both failed without the fix.
