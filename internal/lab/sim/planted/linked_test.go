package planted

func overTheLink(says string) catcher { return catcher{"lab/sim/chaos", "OverTheSensorLink", says} }

var stationStops = catcher{"lab/sim/feeding", "OnlyTheStationsClock", "was said to be in"}

// linkBugs are the traps of the sensor link.
var linkBugs = []bug{
	{
		"a station takes a signal of an older band for the present one",
		[]edit{{"field/hub/point.go", "case s.Band == p.band.Number && s.Holds:", "case s.Band < p.band.Number || s.Holds:"}},
		overTheLink("wrong:"),
	},
	{
		"a device does not compare a band with the samples that it took while that was on its way",
		[]edit{{"../sensorlink/point.go", "k < p.next && p.holds; k++", "k < p.next && false; k++"}},
		overTheLink("wrong:"),
	},
	{
		"a station takes a device's word for when it sampled",
		[]edit{{"field/hub/point.go", "now.Sub(sent)+rounding", "rounding"}},
		overTheLink("no instant"),
	},
	{
		"a station dates the samples that it did not hear of by the latest",
		[]edit{{"field/station/linked.go", "max(late, min(news.Earlier, taken.Sub(clock.StartOf(m.lastRead+1, m.period))))", "news.Late"}},
		test("field/station", "TestUnheardSamplesKeepTheirLatenessAndTheNextDoNotInheritIt"),
	},
	{
		"a device's signals hide a report that was lost",
		[]edit{{"field/hub/point.go", "case s.Band >= p.band.Number:", "case s.Band == p.band.Number:"}},
		catcher{"field/hub", "BandThatNeverCame", "the host was told"},
	},
	{
		"a device forgets a reading outside its limits at a bad one",
		[]edit{{"../sensorlink/point.go", "p.standIn(v), 0", "math.NaN(), 0"}},
		catcher{"lab/sim/chaos", "ExcursionIsKeptAcrossAnyGap", "to cover"},
	},
	{
		"a device forgets its samples at a new session",
		[]edit{{"../sensorlink/memory.go", "if m.of.Name != as.Name {", "if true {"}},
		catcher{"lab/sim/chaos", "JumpIsFoundAcrossAnyGap", "still trusted"},
	},
	{
		"a station leaves the rate to a device that may have restarted",
		[]edit{{"field/hub/rate.go", "if p.trustsRate() {", "if false {"}},
		catcher{"lab/sim/chaos", "JumpIsFoundAcrossAnyGap", "still trusted"},
	},
	{
		"a device's sample outlasts a stop of its station's clock",
		[]edit{{"engine/evidence/leads.go", "l.stoppedBy = next.From", "_ = next"}},
		stationStops,
	},
	{
		"a device's sample counts if its station's clock stood at its very start",
		[]edit{{"engine/evidence/leads.go", "leads.stoppedBy.Add(wire.Tick)", "leads.stoppedBy"}},
		test("engine/evidence", "TestStopAtTheVeryStartOfALinkedSampleVoidsIt"),
	},
}
