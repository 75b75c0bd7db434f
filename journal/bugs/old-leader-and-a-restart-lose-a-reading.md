# An old leader's edit and a restart lost a reading outside the limits

**Found by** the check of the known issues.

**How it showed.** In mid-upgrade, a meter that had read 965 gained an option in its source. The servers were killed as the edit arrived, and `max > 600` was then no.

**Cause.** At level 1 the ledger drops a breach whose source is respelt, as older servers do. Upgraded servers log it again, but until then had it only in memory.

**Fix.** The edit is on their disks, and so is the breach before it. So the registry keeps what the ledger dropped, beside it and in snapshots, until the ledger has it again.
A server that starts recalls that with the rest. That needs no write before the entry is acknowledged, which was the first idea.
It also covers a breach that crosses the edit. And a recalled breach now follows a respelling that its server missed.

**Cost.** A reading that ended before it was logged again comes back at a restart, until the sensor's next value.

**Tests.** `TestRecalledBreachFollowsAnEditThatItsServerMissed`. `TestBreachThatCrossesAnEditOfItsSourceIsKeptFromLevel2` now restarts from a snapshot at each level.
