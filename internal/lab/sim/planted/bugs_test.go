package planted

func simulation(says string) catcher { return catcher{"lab/sim/chaos", "RandomFaults", says} }
func model(says string) catcher      { return catcher{"engine/replica", "EveryOrder|RandomWalks", says} }
func edits(says string) catcher      { return catcher{"lab/sim/chaos", "WhileEveryColumn", says} }
func test(pkg, name string) catcher  { return catcher{pkg, name, "--- FAIL: " + name} }

const missedBatch, olderReport = "passed a barrier without a batch", "(stale|backwards): report"

func breaches(says string) catcher { return catcher{"lab/sim/chaos", "BreachThatWasShown", says} }

var lateReads = catcher{"lab/sim/chaos", "LateReads", "no instant|wrong:"}

func spanning(says string) catcher {
	return catcher{"engine/span", "Healthy|AnotherReplica|UnderFaults", says}
}

var ownNumbers = catcher{"lab/sim/chaos", "OwnNumbers", "wrong:"}

var bugs = []bug{
	{
		"a server holds its refusal until it is ready",
		[]edit{{"server/desk/desk.go", "next = d.awaitBarrier(now, q)", "if next = d.awaitBarrier(now, q); !d.Grounds(now, q.Received).Ready { next = now.Add(lagLooks) }"}},
		simulation("late: server"),
	},
	{
		"a topk is answered once its bounds are narrow",
		[]edit{{"engine/tally/order.go", "return g.Question.Aggregate.Lists() && !g.metIn(t.Order, known, over)", "return false"}},
		spanning("wrong: the ranking"),
	},
	{
		"a rank leaves out the sensors that cannot be reached",
		[]edit{{"engine/tally/order.go", "1<<Settled | 1<<Awaited | blockers", "1<<Settled | 1<<Awaited | 1<<Late | 1<<Spent"}},
		test("lab/sim/chaos", "TestDeadSensorRefusesARankingButNotAMedian"),
	},
	{
		"a rank takes what is on its way as proven",
		[]edit{{"engine/tally/sorter.go", "s.Add(Awaited, sensor, term)", "s.Add(Awaited, sensor, hoped)"}},
		simulation("wrong:"),
	},
	{
		"a spread takes its lowest sensor for its highest too",
		[]edit{{"engine/tally/spread.go", "if c.Term == hull {", "if c.Term.Lo == hull.Lo {"}},
		catcher{"lab/sim/chaos", "ForSpreads", "wrong:"},
	},
	{
		"every group has the first one's limit",
		[]edit{{"model/query/grouplimits.go", "return q.bySet[set]", "return q.bySet[0]"}},
		ownNumbers,
	},
	{
		"a negative factor leaves a count's comparison as it was",
		[]edit{{"model/query/thresholds.go", "if times*over < 0 {", "if false {"}},
		ownNumbers,
	},
	{
		"a list gives readings without their factors",
		[]edit{{"model/query/thresholds.go", "have = outward(t.factor.apply(sensor, have))", "have = outward(have)"}},
		ownNumbers,
	},
	{
		"the reachable sensors' average counts the blockers",
		[]edit{{"engine/tally/reachable.go", "t.Magnitude, part.sensors)", "t.Magnitude, t.Sensors)"}},
		ownNumbers,
	},
	{
		"rounding decides a scaled max",
		[]edit{{"model/query/ownweights.go", "if w.decision == nil {", "if true {"}},
		test("model/query", "TestReadingsOnTheirOwnLimitsGetTheExactVerdict"),
	},
	{
		"a partition takes the earlier end of an instant",
		[]edit{{"engine/planner/dealt.go", "at.Earliest, width)", "at.Earliest, 0*width)"}},
		spanning("wrong:"),
	},
	{
		"a partition clamps an instant",
		[]edit{{"engine/planner/dealt.go", "steadyFrom := min(at.Earliest, open.Instant.Echo)", "steadyFrom := p.steadySince\nat.Earliest, at.Latest = max(at.Earliest, steadyFrom), max(at.Latest, steadyFrom)"}},
		test("engine/span", "TestPartitionDisownsAnotherInventoryOrAnInstantBeforeItsStart"),
	},
	{
		"a partition steps past a boundary by itself",
		[]edit{{"engine/planner/instant.go", "if r.dealt != nil {", "if false {"}},
		spanning("wrong:"),
	},
	{
		"a coordinator joins two rounds' reports",
		[]edit{{"engine/span/coordinator.go", "if r := c.byName[m.Round];", "r := c.byName[m.Round]\nif r == nil {\nr = c.byName[c.last]\n}\nif"}},
		catcher{"engine/span", "OverlappingRounds", "wrong:"},
	},
	{
		"a coordinator joins two inventories' reports",
		[]edit{{"engine/span/share.go", "report.InventoryVersion == s.Question.InventoryVersion && ", ""}},
		test("engine/span", "TestOnlyANewerReportOfTheRoundsInventoryIsTaken"),
	},
	{
		"an overtaken report replaces a newer one",
		[]edit{{"engine/span/share.go", " || report.Number <= from.number", ""}},
		test("engine/span", "TestOnlyANewerReportOfTheRoundsInventoryIsTaken"),
	},
	{
		"a coordinator replies before the site's barrier",
		[]edit{{"engine/span/query.go", "return site.Confirmed.At >= at", "return true"}},
		test("engine/span", "TestNoReplyLeavesBeforeTheSitesBarrier"),
	},
	{
		"a query that an edit has spread over two partitions is answered by one",
		[]edit{{"engine/span/relay.go", "len(parts) == 1 && parts[0].Partition == q.partition &&", "parts != nil &&"}},
		test("engine/span", "TestQueryThatAnEditSpreadsOverTwoPartitionsCountsBoth"),
	},
	{
		"the width that a boundary takes is dealt out",
		[]edit{{"engine/span/dealing.go", "target = t.Unstraddled(r.Arithmetic, target)", ""}},
		test("engine/span", "TestBoundariesTakeTheirWidthBeforeTheRestIsDealt"),
	},
	{
		"each partition has a budget of its own",
		[]edit{{"engine/node/rounds.go", "Budgets: budgets,", "Budgets: n.Budgets(),"}},
		test("engine/span", "TestBudgetIsSpentOnceForAllPartitionsAndServers"),
	},
	{
		"a silent partition's limits give a verdict at once",
		[]edit{{"engine/span/round.go", " || s.report == nil && !s.lost", ""}},
		test("engine/span", "TestVerdictByLimitsWaitsForAPartitionUntilItIsLost"),
	},
	{
		"each partition rounds its own sum",
		[]edit{{"model/query/decimal.go", "s.exact[0].String(), s.exact[1].String()", "new(big.Rat).SetFloat64(s.nearest[0]).String(), new(big.Rat).SetFloat64(s.nearest[1]).String()"}},
		test("engine/span", "TestVerdictIsExactAcrossPartitions"),
	},
	{
		"a dead partition is dropped",
		[]edit{{"engine/span/limits.go", "l.Mirror(terms)", "l.None()"}},
		spanning("wrong:"),
	},
	{
		"a partition is left out while another stands at its limits",
		[]edit{{"engine/span/reply.go", "joined := s.report\n", "if i > 0 && r.shares[0].standIn != nil {\ncontinue\n}\njoined := s.report\n"}},
		catcher{"lab/sim/chaos", "AcrossPartitions", "partitions were joined"},
	},
	{
		"a coordinator waits for a silent replica",
		[]edit{{"engine/span/share.go", "overdue := ro", "overdue := false && ro"}},
		spanning("needless:"),
	},
	{
		"a coordinator repeats no message",
		[]edit{{"engine/span/share.go", "now.Sub(quietSince) < repeatAfter+", "now.Sub(quietSince) < 1000*repeatAfter+"}},
		spanning("needless:"),
	},
	{
		"a batch is applied before a majority holds it",
		[]edit{{"engine/replica/stream.go", "stable := r.agreed(r.lists, s.held(), heldIn(s.Identity))", "stable := s.held()"}},
		simulation(olderReport),
	},
	{
		"a standing decision is shown before a majority holds it",
		[]edit{{"server/standing/holding.go", "!e.isDecision() || r.Agreed", "!r.isBlank()"}},
		test("server/standing", "TestNoRunSpansANoUnderAnyFaults"),
	},
	{
		"any no ends an alarm that has a margin",
		[]edit{{"server/standing/weighing.go", " && (!e.latches() || has(r.Cleared, part.Value) || r.hasEnded(part.Value))", ""}},
		test("server/standing", "TestOnlyAClearedMarginEndsAnAlarmUnderAnyFaults"),
	},
	{
		"a margin is judged only by what the decision itself probed",
		[]edit{{"server/standing/weighing.go", "noes[inside][g.Value] || ", ""}},
		test("server/standing", "TestOnlyAClearedMarginEndsAnAlarmUnderAnyFaults"),
	},
	{
		"a server that has missed a hold says no inside its margin",
		[]edit{{"server/standing/status.go", "e.mayBeOn(r, group.Value)", "false"}},
		test("server/standing", "TestNoServerSaysNoInsideTheMarginOfAHoldThatNoDiskHas"),
	},
	{
		"servers that have all restarted take every alarm for off",
		[]edit{{"server/standing/briefing.go", "blank.Uncleared = e.alarmsOn(e.latest)", "blank.Off, e.prior.off = allBut(nil), allBut(nil)"}},
		test("server/standing", "TestAShownHoldOutlastsTheServerThatShowedIt"),
	},
	{
		"a holder leaves uncut the alarms that another server takes for off",
		[]edit{{"server/standing/result.go", "cut.Off = r.offAfter(earlier.Off)", "if r.sameClock(earlier) { cut.Off = r.offAfter(earlier.Off) }"}},
		test("server/standing", "TestNoServerSaysNoInsideTheMarginOfAHoldThatNoDiskHas"),
	},
	{
		"a holder cuts a result that is already agreed",
		[]edit{{"server/standing/doubt.go", "if r.Agreed {", "if false {"}},
		test("server/standing", "TestAHolderCutsOnlyAResultThatIsNotYetAgreed"),
	},
	{
		"any gap in the results puts a no in doubt",
		[]edit{{"server/standing/result.go", "cut.Off = r.offAfter(earlier.Off)", "if cut.Off = r.offAfter(earlier.Off); r.since(earlier) > 1500*time.Millisecond { cut.Off = r.offAfter(Names{}) }"}},
		test("server/standing", "TestOnlyARestartOrAYesPutsANoInDoubtUnderAnyFaults"),
	},
	{
		"an edit takes every alarm for off",
		[]edit{{"server/standing/doubt.go", "prior{off, b.tickedAt}", "prior{allBut(nil), b.tickedAt}"}},
		test("server/standing", "TestNoServerSaysNoInsideTheMarginOfAHoldThatNoDiskHas"),
	},
	{
		"an edit keeps the holds whose meaning it changes",
		[]edit{{"server/standing/edits.go", "kept && !needsAnotherLook(before, after)", "kept"}},
		test("server/standing", "TestAHoldKeepsItsNumberUntilItEndsOrChangesItsMeaning"),
	},
	{
		"a server that lacks the log never asks how its alarms ended",
		[]edit{{"server/standing/counting.go", "!c.Sure || b.lags)", "false)"}},
		test("server/standing", "TestAHoldKeepsItsNumberUntilItEndsOrChangesItsMeaning"),
	},
	{
		"a refusal that lists no sensor clears their alarms",
		[]edit{{"server/standing/each.go", ">= count.High", ">= 0"}},
		test("server/standing", "TestOnlyAClearedMarginEndsAnAlarmUnderAnyFaults"),
	},
	{
		"a barrier takes an answer from before it began",
		[]edit{{"engine/replica/barrier.go", "b.at <= beat.Echo && ", ""}},
		model(missedBatch),
	},
	{
		"a majority dissolves as it is counted",
		[]edit{{"engine/replica/replica.go", "r.learnStarts(b.Starts)", "r.learnStarts([]Identity{b.From})"}},
		test("engine/replica", "TestPositionIsNotCountedWithOneThatARestartHasLost"),
	},
	{
		"a restarted server copies from one other",
		[]edit{{"engine/replica/join.go", "func (r *Replica) Copied() { r.copied = true }", "func (r *Replica) Copied() { r.copied, r.live = true, true }"}},
		model(missedBatch),
	},
	{
		"a restarted server copies nothing",
		[]edit{{"engine/replica/replica.go", "live: m.Founder", "live: true"}},
		model(missedBatch),
	},
	{
		"a server that holds nothing is counted as heard",
		[]edit{{"engine/replica/barrier.go", "beat.Live && ", ""}},
		model(missedBatch),
	},
	{
		"a server that holds nothing is copied from",
		[]edit{{"engine/replica/join.go", "return !p.lags(r.Agreed()) && p.heardWithin", "return p.latest != nil && p.heardWithin"}},
		test("engine/replica", "TestServersThatRestartTogetherDoNotCopyFromEachOther"),
	},
	{
		"a copy is made without a barrier",
		[]edit{{"engine/node/copy.go", "n.replica.Confirm()\n}", "n.sendCopy(clock.Instant{At: n.now}, n.wanted[len(n.wanted)-1])\n}"}},
		test("engine/node", "TestCopyWaitsForABarrier"),
	},
	{
		"a round tallies before its barrier",
		[]edit{
			{"engine/planner/lane.go", "case w.notBefore <= p.confirmed.At:", "case w.notBefore <= now:"},
			{"engine/planner/lane.go", "joins := w.notBefore <= p.confirmed.At", "joins := w.notBefore <= now"},
			{"engine/planner/round.go", "instant := evidence.Instant{At: at, Hidden: p.hiddenFor(l) + doubt}", "instant := evidence.Instant{At: now}"},
			{"engine/planner/round.go", "\tif changed || now >= r.replyBy || r.mustLeaveStill(now) {", `
				if r.instant.At > p.confirmed.At {
					p.Out.Confirm()
					return
				}
				if changed = true; changed {`},
		},
		simulation(olderReport),
	},
	{
		"a reply speaks of an instant before its query was sent",
		[]edit{{"engine/planner/round.go", "at = max(at, w.sent);", "at = max(at, w.sent.Add(-oldestInstant));"}},
		simulation("no instant|wrong:|" + olderReport),
	},
	{
		"a second try speaks of an instant before the first was sent",
		[]edit{{"engine/planner/ask.go", "-time.Duration(ask.Request.AgeMs)", "-2*time.Duration(ask.Request.AgeMs)"}},
		catcher{"lab/sim/chaos", "SecondTries", "no instant|wrong:|" + olderReport},
	},
	{
		"a part is recalled for a later sample",
		[]edit{
			{"engine/planner/recall.go", " && r.instant.At.Add(r.instant.Hidden) < s.until", ""},
			// The witness would stop the run before any reply had shown it.
			{"lab/sim/chaos/witness.go", "if joined != want &&", "if false && joined != want &&"},
		},
		simulation("wrong:"),
	},
	{
		"a count is recalled after a bad reading",
		[]edit{{"engine/planner/index.go", "p.revision == store.Revision(p.station)", "store != nil"}},
		test("engine/planner", "TestReaderAgreesWithItsSlowTwin"),
	},
	{
		"the index takes a band that ends on a threshold to straddle it",
		[]edit{{"engine/planner/index.go", " && test.clear(g.members[from+first:], run[first:end])", ""}},
		test("engine/planner", "TestReaderAgreesWithItsSlowTwin"),
	},
	{
		"a quick read understates the size of its terms",
		[]edit{{"engine/planner/quick.go", "magnitude+max(term.Hi, -term.Lo)", "magnitude+term.Lo"}},
		test("engine/planner", "TestReaderAgreesWithItsSlowTwin"),
	},
	{
		"the index hides a need for more frequent vouches",
		[]edit{{"engine/planner/draw.go", "clearance(need.Stride)", "0"}},
		test("engine/planner", "TestReaderAgreesWithItsSlowTwin"),
	},
	{
		"the index does not widen an old sample",
		[]edit{{"engine/evidence/keys.go", "float64(k.step)*float64(at.last-k.sample)", "0"}},
		simulation("short cut:|wrong:"),
	},
	{
		"a sample reaches back past a jump of its station's clock",
		[]edit{{"engine/planner/recall.go", "station.SteadySince(at)", "-clock.Never"}},
		test("engine/planner", "TestSampleIsNotTakenToReachBackPastAJumpOfItsClock"),
	},
	{
		"a new inventory keeps the evidence of sensors that it has changed",
		[]edit{{"engine/evidence/succeed.go", "old.Digest != state.WantedDigest", "false"}},
		test("engine/evidence", "TestNewInventoryKeepsEvidenceUnlessTheStationsSensorsHaveChanged"),
	},
	{
		"a query keeps its instant although a sensor has a new source",
		[]edit{{"model/inventory/samerow.go", "return v.At(i) ==", "row := v.At(i)\nrow.Source = other.At(j).Source\nreturn row =="}},
		test("model/query", "TestEditSparesOnlyTheQuestionsWhoseRowsAreUnchanged"),
	},
	{
		"a query keeps its instant if its sensors keep their names",
		[]edit{{"model/inventory/samerow.go", "v.At(i) == other.At(j)", "v.At(i).ID == other.At(j).ID"}},
		edits("true at no instant"),
	},
	{
		"a round outlives its inventory if the store does",
		[]edit{{"engine/planner/edits.go", "waiters := p.recallWaiters()", `
			if rounds := p.rounds; store == p.store {
				p.rounds = nil
				defer func() { p.rounds = rounds }()
			}
			waiters := p.recallWaiters()`}},
		edits("wrong inventory"),
	},
	{
		"a new query reaches back across an edit",
		[]edit{{"engine/planner/edits.go", "w.followed == nil ||", "w.followed != nil &&"}},
		edits("true at no instant"),
	},
	{
		"a version that a server skipped is taken to have changed nothing",
		[]edit{{"model/query/edit.go", "after.InventoryVersion > before.InventoryVersion+1", "false"}},
		test("model/query", "TestEditSparesOnlyTheQuestionsWhoseRowsAreUnchanged"),
	},
	{
		"a snapshot leaves older evidence in place",
		[]edit{{"engine/evidence/apply.go", "sensor.latestSeq < f.Promises[i].Seq", "false"}},
		test("engine/evidence", "TestSnapshotDropsEvidenceOlderThanAReportThatWasMissed"),
	},
	{
		"a replica goes on after it has heard of a later generation",
		[]edit{{"engine/replica/replica.go", "r.outdated = r.outdated || b.Generation > r.generation", ""}},
		test("engine/replica", "TestLaterGenerationEndsAReplica"),
	},
	{
		"servers on old disks ignore what the stations have seen",
		[]edit{{"cluster/witness.go", "m.witnesses = append(m.witnesses, w)", "return"}},
		test("cluster", "TestChaosWithWitnesses"),
	},
	{
		"a station goes back to a lower generation",
		[]edit{{"field/station/route.go", "down.Serving && (down.Generation > r.generation", "down.Serving && (down.Generation != r.generation"}},
		test("field/station", "TestNewGenerationGetsEveryPromiseAndAnOlderOneIsIgnored"),
	},
	{
		"a restored cluster stays below the field's generation",
		[]edit{{"engine/node/peers.go", "n.Out.Renew(n.fieldGeneration)", ""}},
		test("lab/sim/chaos", "TestVersionRisesAfterEveryDiskIsLost"),
	},
	{
		"a server joins a generation that is below its disk's",
		[]edit{{"cluster/hearing.go", "m.pass(s.loggedElsewhere(&msg))", "m.pass(0)"}},
		test("cluster", "TestServerJoinsOnlyAGenerationAboveItsDisks"),
	},
	{
		"old disks use a witnessed generation again",
		[]edit{{"cluster/renewal.go", "w.Group != m.seat.group", "false"}},
		test("lab/sim/chaos", "TestGenerationsRiseWhateverTheWallClocksSay"),
	},
	{
		"only the newest list of servers counts",
		[]edit{{"engine/replica/members.go", "r.learnLists([]List{r.lists[0], r.voters})", "r.learnLists([]List{r.voters})"}},
		model(missedBatch),
	},
	{
		"a list settles before it holds what was stable",
		[]edit{{"engine/replica/members.go", "b.target(r.lists, heldIn(s.Identity)) > r.agreed([]List{last}, s.held(), heldIn(s.Identity))", "s == nil"}},
		model(missedBatch),
	},
	{
		"a new server forgets a retired stream that it never had",
		[]edit{{"engine/replica/retire.go", "r.appliedBefore(x.Before) != x.Entries", "false"}},
		test("engine/replica", "TestNewServerThatMissedAllOfARetiredStreamCopiesAfresh"),
	},
	{
		"the inventory does not pass the barrier",
		[]edit{{"engine/replica/barrier.go", "b.target(lists, wantedIn) > r.using || ", ""}},
		model("old inventory"),
	},
	{
		"an inventory is used as soon as it is built",
		[]edit{
			{"engine/replica/inventory.go", "{ return r.agreed(r.lists, r.wanted, wantedIn) }", "{ return r.built }"},
			{"engine/replica/barrier.go", " || r.using > r.agreed(r.lists, r.wanted, wantedIn) && r.live", ""},
		},
		simulation("old inventory"),
	},
	{
		"the version counts the server's own seconds",
		[]edit{{"engine/node/ask.go", "versionBase+n.replica.Generation()", "versionBase+n.replica.Generation()+uint64((n.wallClockOffsetMs+int64(n.now)/1e6)/1000)"}},
		simulation("backwards: .*version"),
	},
	{
		"lost time leaves the stations' clocks as they were",
		[]edit{{"engine/node/outputs.go", "n.store.ClockLost(loss); ", ""}},
		simulation("no instant|wrong:"),
	},
	{
		"what a round trip could hide is no part of the doubt",
		[]edit{{"model/clock/witnesses.go", "max(0, t.Heard.Sub(t.Sent)-k.lead(t.Back).likely+owed)", "0"}},
		test("engine/replica", "TestLostTimeIsKnownOrAllowedForByTheNextBarrier"),
	},
	{
		"a time from before a loss is composed with one from after",
		[]edit{{"model/clock/witness.go", "k.out.by(reading)", "k.out.by(Never)"}},
		test("engine/replica", "TestTimesFromBeforeAPeerWasKnownAreNotTrusted"),
	},
	{
		"a frame that waited through a loss of time sets a station's clock",
		[]edit{{"engine/evidence/clocks.go", "s.losses.Since(dated.echo)", "s.losses.Since(now)"}},
		test("engine/evidence", "TestFrameThatWaitedThroughALossOfTimeDoesNotSetTheClock"),
	},
	{
		"a peer that started after a loss of time is taken for a witness",
		[]edit{{"model/clock/witnesses.go", ".plus(-2*AnyLoss)", ""}},
		test("engine/replica", "TestPeerThatStartedAfterALossOfTimeIsNoWitness"),
	},
	{
		"a frame's echo is dated by its gateway's clock alone",
		[]edit{{"engine/replica/clocks.go", "if len(e.Batch.Arrivals) == 0 {", "if true {"}},
		test("engine/replica", "TestEchoKeepsItsAgeThroughAServerThatStoodStill"),
	},
	{
		"a copy leaves out what its source's clock may have lost",
		[]edit{{"engine/node/copy.go", ", Hidden: checked.Hidden", ""}},
		test("engine/node", "TestCopyAllowsForAStopThatItsSourcesRoundTripCouldHide"),
	},
	{
		"a witness forgets what it has gained",
		[]edit{{"model/clock/witnesses.go", "k.base = k.base.atMost(lead)", "k.base = lead"}},
		test("model/clock", "TestNoStopGoesUnseenAsWitnessesComeAndGo"),
	},
	{
		"a new witness is excused what an older one could not rule out",
		[]edit{{"model/clock/witnesses.go", "then.plus(-w.covered.Hidden)", "then"}},
		test("model/clock", "TestNoStopGoesUnseenAsWitnessesComeAndGo"),
	},
	{
		"a frame from after a stop raises the bound at an instant before it",
		[]edit{{"engine/evidence/clocks.go", "if least > wasLeast {", "if false {"}},
		test("engine/evidence", "TestFrameFromAfterTheServersClockStoodStillDoesNotDateAnEarlierInstant"),
	},
	{
		"a read that a server holds ages by its station's clock alone",
		[]edit{{"engine/evidence/clocks.go", "s.ageReads(station, wasMost.Sub(most))", ""}},
		test("engine/node", "TestReadsAgeWhileTheirStationsClockStandsStill"),
	},
	{
		"a read that was under way ages by its station's clock alone",
		[]edit{{"engine/evidence/ondemand.go", "stoodSince(arrived, asked)", "stoodSince(arrived, max(asked, left))"}},
		test("engine/node", "TestReadsAgeWhileTheirStationsClockStandsStill"),
	},
	{
		"a process on a lone server's machine is a witness for the others",
		[]edit{{"engine/gateway/links.go", "up.Machine != 0 && up.Machine == g.machine", "false"}},
		test("lab/sim/chaos", "TestProcessOnALoneServersMachineIsNoWitnessForOthers"),
	},
	{
		"a late read is dated from the start of its period",
		[]edit{{"field/station/station.go", "s.tellTimings(frame)", ""}},
		lateReads,
	},
	{
		"lateness leaves out the periods that had no read",
		[]edit{{"field/station/timing.go", "answered.Sub(clock.StartOf(m.lastRead+1, m.period))", "answered.Sub(clock.StartOf(k, m.period))"}},
		lateReads,
	},
	{
		"a lower bound on lateness reaches back",
		[]edit{{"model/wire/timing.go", "l.Before == 0 || t >= l.Since", "true"}},
		lateReads,
	},
	{
		"a read that is under way counts as not begun",
		[]edit{{"field/station/timing.go", "turn <= m.lastAsked, turn", "true, turn"}},
		lateReads,
	},
	{
		"a reading outside the limits is shown before it is logged",
		[]edit{{"engine/evidence/breaches.go", "limits.Hi = open", "_ = open"}},
		breaches("forgotten: "),
	},
	{
		"a log from old disks replaces one that has more breaches",
		[]edit{{"engine/node/keeper/unlogged.go", "{Breaches: lost.Breaches}", "{}"}},
		breaches("after old disks: |wrong: "),
	},
	{
		"an edit does not keep the limits that it narrows",
		[]edit{{"model/breach/narrowed.go", "if limits.Hull(was) == limits {", "if true || limits == was {"}},
		catcher{"lab/sim/chaos", "KeepsItsFormerLimitsThroughABlackout", "got "},
	},
	{
		"a copy leaves out the breaches that the log lacks",
		[]edit{{"engine/node/copy.go", "Shortfalls(n.now), n.Unlogged()", "Shortfalls(n.now), nil"}},
		catcher{"lab/sim/chaos", "ReachesAServerThatRestarts", "forgot the breach"},
	},
	{
		"a stretch stands for one that was read under newer limits",
		[]edit{{"model/breach/breach.go", " && s.At.Inventory >= other.At.Inventory", ""}},
		catcher{"model/breach", "LastsAsLongAsEach", "ends the stretch"},
	},
	{
		"a limit counts although its check is overdue",
		[]edit{{"engine/evidence/unchecked.go", "case !sensor.ReadOutside() &&", "case false &&"}},
		catcher{"lab/sim/chaos", "NoReplyRestsOnALimit", "with a budget of"},
	},
	{
		"wider limits end a stretch",
		[]edit{{"model/breach/breach.go", "	if b.Rate != nil && *b.Rate", "	if b.Stretch.Over(row.Limits) == row.Limits {\nb.Stretch = nil\n}\nif b.Rate != nil && *b.Rate"}},
		breaches("after an edit was undone: "),
	},
	{
		"a broken rate is kept only in memory",
		[]edit{{"engine/evidence/breaches.go", "b.seen.Rate != nil || b.logged.Rate != nil", "b.seen.Rate != nil"}},
		breaches("wrong: "),
	},
	{
		"a jump is shown before its broken rate is logged",
		[]edit{{"engine/evidence/jumps.go", " || b.rateIsUnlogged()", ""}},
		catcher{"lab/sim/chaos", "JumpThatWasShown", "forgotten: "},
	},
	{
		"a jump is shown before its station has judged it",
		[]edit{{"engine/evidence/jumps.go", "sensor.awaitsVerdict() && b.logged.Rate == nil || ", ""}},
		catcher{"lab/sim/chaos", "JumpThatWasShown", "forgotten: "},
	},
	{
		"the end of an excursion is not logged",
		[]edit{{"model/breach/ledger.go", "range a.Ends {", "range a.Ends[:0] {"}},
		breaches("the healed site gave"),
	},
	{
		"what was logged of one excursion serves for the next",
		[]edit{{"model/breach/breach.go", " && !s.At.Before(other.At)", ""}},
		test("engine/evidence", "TestLateEndOfOneExcursionDoesNotEndTheNext"),
	},
}
