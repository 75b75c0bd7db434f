# Two releases made different ledgers of one log

**Problem.** e7c33e0b made `Stretch.Join` keep the later version of two stretches. `Ledger.Amended` calls it, and so does the replicated state machine.
An amendment that only raised a version was then a revision for a new server, and none for one of d92c87f0. Nodes agree on a ledger by its number.

**How we knew.** An independent test of an upgrade saw a meter that had been shown as 965 answered as [0, 560]. Builds that print each revision showed why:
after 38 edits, one position of the log was revision 164 on the new server and 157 on the old. Once the server that was ahead stopped, the others took newer ledgers for ones already in force.

**The kind.** Everything that `Registry.Apply` and `Restore` reach was compared with d92c87f0: the registry, breach, inventory and placement.
`Join` was the only difference at level 1. The other additions need an entry or a field that a leader writes only at level 2.

**Options.**
- Count no revision for a change of version alone. The ledgers' contents would still differ, and a later end would then be a revision for only one release.
- Go back to the old join for good. A late amendment could then always lower a version, which is the loss that e7c33e0b closed.
- Use the old join at level 1, and nothing else. A breach that differs from the logged one only by its version is then never logged, so its sensor stays open and is proposed for ever.
- Chosen: the old join at level 1 (`AmendedInLog`), and each proposer restates the place so that both joins give the same (`Restated`). That works under an old leader too.

**Entries that cross.** A proposer restates for the ledger that it has seen, and another entry can get in first. We had only read that from the code, and thought it too rare to see.
The simulation now compares each join of level 1 with that of level 2, and the false-limit search failed at seed 144. There were three ways to lose a stretch that the log had held:
- An amendment with a later frame and an earlier version lowered the stretch's version. A late end, judged by the old limits, then removed it.
- An amendment got in between the making of an edit and its entry. The edit's former limits then took that amendment's version, with the same result.
- The same, with an edit that respells the source. The edit carried over only the breaches that it had seen, and dropped the new one.

Each was mended by a node that still remembered, so it took a crash of them all to lose a reading.

- Count a breach as logged only once the ledger covers its version. That was so already. It does not help when a later entry weakens the ledger.
- Have the leader drop ends of an earlier version. A silent sensor's end would be proposed for ever, and the third way stays open.
- Give the edit's place a station of its own, so that versions alone order it. That does nothing for two readings.
- Chosen: entries take turns (cluster/turn.go). The leader restates a batch of asides once all earlier ones are applied (`Registry.Restate`).
  At level 1 an edit takes a turn too, and works out again what it keeps if the ledger has moved (`KeepAgain`). The state machine is unchanged.
  The price, at level 1 only, is that a breach waits for an edit that is being stored, with its sensor open meanwhile.

**What remains.** While a server that still runs d92c87f0 leads the registry, it logs what it is given. Entries that cross are then joined as d92c87f0 always joined them, until an upgraded node proposes the breach again.

**Tests.** known/mended/two-releases-part-their-ledgers.case has real servers of both builds. `TestLogAtLevel1GivesTheStatesOfTheLastRelease` replays 400 random entries against d92c87f0's snapshot after each. It failed at entry 7.
`TestRestatedBreachIsKeptSafeAtLevel1` covers the places, and half of the simulation's seeds now have a log at level 1. No simulation had caught it, since all its servers run one build.
`TestEditAtLevel1KeepsABreachThatIsLoggedJustBeforeIt` and `TestAmendmentsThatCrossAtLevel1WeakenNoStretch` show the three ways, and both failed before the turns.
