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

**What remains.** At level 1, an amendment that crosses another stretch of its sensor on the way to the log is joined as d92c87f0 joins it, until its node proposes it again.

**Tests.** known/mended/two-releases-part-their-ledgers.case has real servers of both builds. `TestLogAtLevel1GivesTheStatesOfTheLastRelease` replays 400 random entries against d92c87f0's snapshot after each. It failed at entry 7.
`TestRestatedBreachIsKeptSafeAtLevel1` covers the places, and half of the simulation's seeds now have a log at level 1. No simulation had caught it, since all its servers run one build.
