package planted

func whenAsked(says string) catcher {
	return catcher{"lab/sim/chaos", "PromisesHoldWithSensorsReadWhenAsked", says}
}

const askedEvidence = "engine/evidence/whenasked.go"

var whenAskedBugs = []bug{
	{
		"a when-asked read stands for longer than its period",
		[]edit{{askedEvidence, "read.asked.Add(period-read.stood)", "read.asked.Add(period+period/10-read.stood)"}},
		whenAsked("dropped:|wrong:"),
	},
	{
		"a when-asked read stands from its reply",
		[]edit{{"engine/evidence/ondemand.go", "return clock.StartOf(from, wire.LiveSample)", "return left"}},
		whenAsked("dropped:|wrong:"),
	},
	{
		"a station reads for each probe, however soon",
		[]edit{
			{"field/sensor/whenasked.go", "return standing, free", "return standing[:0], min(free, 0)"},
			{"field/sensor/whenasked.go", "return s.answered && at < s.ends()", "return false"},
		},
		whenAsked("too soon:"),
	},
	{
		"when-asked sensors are each read as they lapse",
		[]edit{{"engine/planner/ondemand/instep.go", "if p.Lapses > from.Add(takes) {", "if true {"}},
		test("lab/sim/chaos", "TestWhenAskedSensorsComeIntoStep"),
	},
}
