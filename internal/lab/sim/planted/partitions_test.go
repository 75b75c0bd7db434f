package planted

func lonePartitions(says string) catcher {
	return catcher{"lab/sim/chaos", "AcrossPartitions/^5000000000$", says}
}
func scenario(name string) catcher { return test("lab/sim/chaos", name) }

// hostBugs are the traps of a site with several partitions, apart from those of its rounds.
var hostBugs = []bug{
	{
		"a partition takes an edit before the site",
		[]edit{{"engine/replica/inventory.go", "if r.led {", "if false {"}},
		scenario("TestPartitionTakesAnEditOrABreachOnlyAfterTheSite"),
	},
	{
		"a partition shows a breach before the site",
		[]edit{{"engine/node/keeper/ledger.go", "k.search(k.site.stableRevision + 1)", "len(k.known), false"}},
		scenario("TestPartitionTakesAnEditOrABreachOnlyAfterTheSite"),
	},
	{
		"an era is known by its generation alone",
		[]edit{{"engine/node/following.go", "fmt.Sprint(site.Group, ", "fmt.Sprint("}},
		test("engine/node", "TestRoundOfAnotherEraGetsNoReport"),
	},
	{
		"a lost partition forgets its readings outside the limits",
		[]edit{{"engine/node/status.go", "Excursions: n.Excursions(),", ""}},
		scenario("TestLostPartitionKeepsItsReadingOutsideTheLimits"),
	},
	{
		"only a partition's own servers give back its lost breaches",
		[]edit{{"engine/node/keeper/unlogged.go", "recalled := k.fromLog", "if k.node.Site().IsSplit() {\nk.recalled = nil\n}\nrecalled := k.fromLog"}},
		scenario("TestPartitionsForgetNoBreach"),
	},
	{
		"a sensor that moves leaves its unlogged breach behind",
		[]edit{{"engine/node/keeper/findings.go", "if e.Site.IsSplit() || !k.isSite() {", "if false {"}},
		catcher{"lab/sim/chaos", "NotYetLogged", "after the first split"},
	},
	{
		"a moved station ranks by its new partition's generation",
		[]edit{{"engine/gateway/partitions.go", "max(g.generation, g.highest)", "g.generation"}},
		scenario("TestStationThatMovesWhileItIsDownNeverGoesBackwards"),
	},
	{
		"a move does not raise a station's incarnation",
		[]edit{{"model/wire/field.go", "(generation + RosterRank(roster))", "(generation + 0*roster)"}},
		scenario("TestStationThatMovesWhileItIsDownNeverGoesBackwards"),
	},
	{
		"a station obeys the partition that it has left",
		[]edit{{"field/station/partitions.go", "known && r.host.routeOf[index] == r", "known"}},
		test("field/station", "TestStationSpeaksToOnePartitionAtATime"),
	},
	{
		"a restarted server takes itself for a partition's founder",
		[]edit{{"engine/host/members.go", "slices.Contains(r.Founders, placement.Founder{Server: seat.Server, Start: start})", "true"}},
		test("engine/host", "TestIdentityRisesWithEachStartAndEachSeat"),
	},
	{
		"a server that is seated again keeps its identity",
		[]edit{{"engine/host/members.go", "start<<seatBits + seat.Since", "start << seatBits"}},
		test("engine/host", "TestIdentityRisesWithEachStartAndEachSeat"),
	},
	{
		"a replica that is cut off renews its partition",
		[]edit{{"engine/node/following.go", " && now.Sub(n.lackedMajorityAt) > regainFor", ""}},
		scenario("TestReplicaThatIsCutOffRenewsNothing"),
	},
	{
		"a partition renews without a higher generation",
		[]edit{{"engine/placement/next.go", "site.Epoch <= t.Highest", "site.Epoch < t.Highest"}},
		test("engine/placement", "TestPartitionRenewsAloneAndAboveEveryOther"),
	},
	{
		"a move goes on before its last step has settled",
		[]edit{{"engine/placement/next.go", "case wished(false) && (", "case ("}},
		test("engine/placement", "TestReplicasMoveOneSeatAtATimeUntilTheyAreEven"),
	},
	{
		"a partition ignores a higher generation in the field",
		[]edit{{"engine/host/partitions.go", "if w.Above != 0 && ", "if false && "}},
		scenario("TestPartitionPassesAGenerationThatOnlyTheFieldRemembers"),
	},
	{
		"a lone server's partitions ignore its stops",
		[]edit{{"engine/node/following.go", "n.witnesses.Follow(n.now, last, n.testimony)", "n.witnesses.Follow(n.now, []clock.Testimony{last, n.testimony}[1], n.testimony)"}},
		lonePartitions("no instant|wrong:"),
	},
	{
		"a restarted server is ready before its replicas",
		[]edit{{"engine/host/status.go", " && r.host.hasCaughtUp(now)", ""}},
		scenario("TestRestartedServerIsReadyOnlyOnceItsReplicasAre"),
	},
}
