package planted

var inCrowds = catcher{"lab/sim/chaos", "InCrowds", "promises were broken|wrong:|stale:|no instant"}

var crowdBugs = []bug{
	{
		"a crowd's instant moves back to the middle of its sample",
		[]edit{{"engine/planner/boundary.go", "return max(at, min(p.confirmed.At, at.Add(furthest),", "return min(at, min(p.confirmed.At, at.Add(-furthest),"}},
		inCrowds,
	},
	{
		"a crowd's instant moves past the barrier to the middle of its sample",
		[]edit{{"engine/planner/boundary.go", "min(p.confirmed.At, at.Add(furthest),", "min(at.Add(furthest),"}},
		test("engine/planner", "TestCrowdsInstantStaysBehindTheBarrier"),
	},
	{
		"a lane that waits out a boundary does not wait for the barrier",
		[]edit{{"engine/planner/boundary.go", "return p.confirmed.At < l.clearAt", "return now < l.clearAt"}},
		test("engine/planner", "TestCrowdsInstantStaysBehindTheBarrier"),
	},
	{
		"a lane keeps the instant of a boundary that it once waited for",
		[]edit{{"engine/planner/boundary.go", "if at >= l.unclearAt {\n\t\treturn max(at, l.clearAt)", "if l.clearAt > -clock.Never {\n\t\treturn l.clearAt"}},
		inCrowds,
	},
	{
		"a crowd's min leaves out a sensor that may hold it",
		[]edit{{"engine/planner/part.go", "term.Lo >= g.bar && s.Calm(sensor) {\n\t\t\tg.skimmed = true", "term.Hi >= g.bar && s.Calm(sensor) {\n\t\t\tcontinue"}},
		inCrowds,
	},
	{
		"a crowd's query joins the lane of one that has a floor",
		[]edit{{"engine/planner/crowdlanes.go", "|| key.floored || key.caller", "|| key.caller"}},
		inCrowds,
	},
	{
		"a helper skips the last offer of each piece",
		[]edit{{"engine/gateway/offers.go", "min((piece+1)*choicesAtOnce, len(all))", "min((piece+1)*choicesAtOnce-1, len(all))"}},
		test("engine/gateway", "TestFloodOfPushesGetsTheSameAcknowledgementsOneFlushLater"),
	},
	{
		"a routine frame may follow a gap",
		[]edit{{"engine/evidence/parallel.go", "r.Seq == c.Seq+1 && len(c.waiting) == 0", "r.Seq > c.Seq"}},
		inCrowds,
	},
	{
		"gathered frames are applied after the planner has read",
		[]edit{{"engine/node/node.go", "\tn.store.FinishFrames(outputs{n})\n", "\tdefer n.store.FinishFrames(outputs{n})\n"}},
		inCrowds,
	},
}
