package planted

// healingBugs break the rules by which a divided site heals.
var healingBugs = []bug{
	{
		"one server's word makes another absent",
		[]edit{{"engine/replica/healing.go", "return most(true), most(false)", "return heard && most(true), !heard"}},
		scenario("TestServerThatOnlyTheLeaderMissesIsNotAbsent"),
	},
	{
		"a server is absent as soon as it is missed",
		[]edit{{"engine/placement/absence.go", "s.away >= h.Absent", "s.away >= h.Lost"}},
		scenario("TestLostServersCopiesMoveWithoutARefusalAndReturnOnceItIsWell"),
	},
	{
		"a server receives several copies at once",
		[]edit{{"engine/placement/next.go", " && !t.isReceiving(server)", ""}},
		test("engine/placement", "TestHealingMovesOnlyWhatWasLostAndKeepsCentresApart"),
	},
	{
		"a stand-in may be in any centre",
		[]edit{{"engine/placement/standin.go", "oneIf(t.sharesCentre(server, servers, site.Voters)), ", ""}},
		test("engine/placement", "TestHealingMovesOnlyWhatWasLostAndKeepsCentresApart"),
	},
	{
		"a busy server is given copies",
		[]edit{{"engine/replica/replica.go", " NodeLoad: r.nodeLoad,", ""}},
		scenario("TestBusyServerIsGivenNoCopy"),
	},
	{
		"a rebuilt partition keeps its generation",
		[]edit{{"engine/placement/next.go", " || rebuilds || ", " || rebuilds && false || "}},
		scenario("TestPartitionThatLosesTwoServersIsRebuiltFromSnapshots"),
	},
	{
		// It takes both edits, since a server whose peers are all new can date nothing that it holds.
		"a survivor keeps its evidence through a rebuild",
		[]edit{
			{"engine/node/node.go", "store := n.Grid.takeStore()\n\tstore.Open(now)", "if n.store != nil {\nn.use(n.store, n.policy, nil)\nreturn\n}\nstore := n.Grid.takeStore()\nstore.Open(now)"},
			{"engine/node/outputs.go", "found && n.store != nil {", "found && n.store != nil && loss.Proven {"},
		},
		scenario("TestSurvivorsEvidenceIsNotUsed"),
	},
	{
		"a partition is rebuilt before a majority knows its fence",
		[]edit{{"engine/placement/next.go", "case r.IsVoid() && site.FencesInForce:", "case r.IsVoid():"}},
		test("engine/placement", "TestPartitionIsRebuiltOnlyOnceAMajorityKnowsItsFence"),
	},
	{
		"only the log tells of a fence",
		[]edit{{"engine/replica/replica.go", "r.SetFences(now, b.Fences)", ""}},
		catcher{"lab/sim/chaos", "TestServersThatWereCutOffOrPausedGiveNoStaleReport", "stale: |backwards: "},
	},
	{
		"a replica ignores the asker's fence",
		[]edit{{"engine/node/rounds.go", "if n.isBelow(m.Fence) {", "if false {"}},
		test("engine/node", "TestGenerationBelowTheAskersFenceGivesNoReport"),
	},
	{
		"a round keeps the reports from before a fence",
		[]edit{{"engine/span/coordinator.go", "!slices.Equal(r.fences, c.site.Fences)", "false"}},
		test("engine/span", "TestReportsFromBeforeAFenceAreNotUsed"),
	},
	{
		"the relay keeps a reply from before a fence",
		[]edit{{"engine/span/relay.go", "!slices.Equal(r.site.Fences, q.Met.Fences)", "false"}},
		test("engine/span", "TestRelayedReplyFromBeforeAFenceIsNotUsed"),
	},
	{
		"a void generation welcomes a new process",
		[]edit{{"engine/node/node.go", "n.withSite(confirmed.At)", "confirmed.At"}},
		scenario("TestVoidGenerationWelcomesNoStation"),
	},
	{
		"a server that returns is given partitions at once",
		[]edit{{"engine/placement/absence.go", "s.well < h.Back", "s.well == 0"}},
		scenario("TestLostServersCopiesMoveWithoutARefusalAndReturnOnceItIsWell"),
	},
	{
		"a hold holds nothing",
		[]edit{{"engine/placement/absence.go", "h != nil && !h.Held", "h != nil"}},
		scenario("TestHoldPutsOffHealingUntilItEnds"),
	},
}
