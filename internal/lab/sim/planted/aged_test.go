package planted

func aged(says string) catcher { return catcher{"lab/sim/chaos", "PromisesHoldForAgedQueries", says} }

func agedScene(name, says string) catcher { return catcher{"lab/sim/chaos", name, says} }

var agedTwin = catcher{"engine/planner", "AgedReadsAgreeWithTheSlowTwin", "got"}

const earlierEvidence, earlierSides, earlierRounds = "engine/evidence/earlier.go", "engine/evidence/earliersides.go", "engine/planner/earlier.go"

var agedBugs = []bug{
	{
		"an earlier instant ignores later reports, as a cache would",
		[]edit{{earlierEvidence, "have, seq = v.withLater(sensor, have, seq)", "_, _ = v.withLater(sensor, have, seq)"}},
		aged("stale:|backwards:"),
	},
	{
		"an earlier instant names the newest report, and only reaches its interval",
		[]edit{{earlierEvidence, "return have.Hull(state.Latest), max(seq, state.latestSeq)", "return have.Hull(interval.Point(state.Latest.Lo)), max(seq, state.latestSeq)"}},
		aged("contradicted:.*a report"),
	},
	{
		"an earlier instant ignores later vouches",
		[]edit{{earlierEvidence, "case state.LatestSample > last:", "case false:"}},
		aged("contradicted:.*a vouch"),
	},
	{
		"an earlier instant allows only for the newest report or band",
		[]edit{{earlierEvidence, "k < later; k++", "k < earlier; k++"}},
		aged("backwards: sample"),
	},
	{
		"an aged count ignores the bands between its instant and the newest",
		[]edit{{earlierSides, "age < -1 {", "age < -100 {"}},
		catcher{"engine/evidence", "EarlierSideAllowsForEachBandSince", "gives"},
	},
	{
		"a rate stands in for a silent sensor for as long again as the age",
		[]edit{{earlierEvidence, "troubled || byRate {", "false && (troubled || byRate) {"}},
		agedScene("NoAgeHidesALostSensor", "dropped:|got"),
	},
	{
		"an instant may be older than the evidence is kept for",
		[]edit{{earlierRounds, "now.Add(-evidence.Memory))", "now.Add(-9*evidence.Memory))"}, {earlierEvidence, "v.now >= v.silentAt(); troubled || byRate {", "false; false && (troubled || byRate) {"}},
		agedScene("NoAgeHidesALostSensor", "dropped:|got"),
	},
	{
		"an instant may be older than its query allows",
		[]edit{{"engine/waiting/earlier.go", "-time.Duration(request.MaxAgeMs)*time.Millisecond", "-2*time.Duration(request.MaxAgeMs)*time.Millisecond"}},
		agedScene("EarlierInstantAnswersAtOnceAndForNothing", "no instant|wrong:|a shorter age"),
	},
	{
		"an instant may be from before an edit",
		[]edit{{earlierRounds, "p.steadySince, p.edit.at,", "p.steadySince,"}},
		aged("no instant|wrong:"),
	},
	{
		"instant_age_ms leaves out the time at the server",
		[]edit{{"server/desk/instantage.go", " + now.Sub(q.Received)", ""}},
		aged("no instant"),
	},
	{
		"a round that looks back needs no barrier",
		[]edit{{"engine/planner/ask.go", "func (p *Planner) admit(now clock.Time, w *waiter) {", "func (p *Planner) admit(now clock.Time, w *waiter) {\nif w.Request.MaxAgeMs > 0 {\nw.arrived, w.notBefore = now.Add(-time.Second), now.Add(-time.Second)\n}"}},
		agedScene("CutOffServerHasNoEarlierAnswerEither", "got"),
	},
	{
		"a coordinator's round that looks back is read as a fresh one",
		[]edit{{earlierRounds, "switch w.stage {", "if w.dealt != nil {\nreturn evidence.Fresh\n}\nswitch w.stage {"}},
		aged("stale:|backwards:|contradicted:"),
	},
	{
		"a coordinator's instant may be older than its query allows",
		[]edit{{"engine/span/aged.go", "case known && answered >= oldest:", "case known:"}},
		agedScene("EarlierInstantAnswersAtOnceAndForNothing", "no instant|wrong:|a shorter age"),
	},
	{
		"a report about a still makes the later vouches older than itself",
		[]edit{{"engine/evidence/apply.go", "s.renumberLater(sensor, r)", ""}},
		catcher{"engine/evidence", "VouchesAfterAReportAboutThePastAreNoOlderThanIt", "rests on report"},
	},
	{
		"a sensor's promise at a still ignores its later samples",
		[]edit{{"field/sensor/past.go", "ok && s.holds(&promise)", "ok"}},
		aged("wrong:|false"),
	},
	{
		"a vouch leaves without the pushes that wait for a still",
		[]edit{{"field/station/station.go", "if due || sampling >= min(s.speakBy, s.knockAt, s.heldUntil)", "if sampling >= min(s.speakBy, s.knockAt, s.heldUntil)"}},
		aged("wrong:|false"),
	},
	{
		"a refusal may be about a still",
		[]edit{{"engine/planner/still.go", "return r.lane.use == evidence.AtStill && r.dealt == nil }", "return r.lane.use == evidence.AtStill && r.dealt == nil && r.groups[0].layout == nil }"}},
		aged("no instant|wrong:"),
	},
	{
		"a part that was read for an earlier instant is kept whatever has come since",
		[]edit{{earlierRounds, " || read.revision != rd.store.Revision(part.station) {", " || part == nil {"}},
		aged("short cut"),
	},
	{
		"an aged count places a sensor by its cell, whatever has come since",
		[]edit{{earlierSides, "isAbove&bit(over > reach), isBelow&bit(under >= reach)", "isAbove&bit(over > reach || reach == 0), isBelow&bit(under >= reach || reach == 0)"}},
		agedTwin,
	},
	{
		"an aged count trusts a rate that the present sample has outlasted",
		[]edit{{earlierSides, "int64(r.trusted)-(present.Last-r.Sample)", "int64(r.trusted)"}},
		agedTwin,
	},
	{
		"a part that rests on a rate is kept into the next sample",
		[]edit{{earlierEvidence, "return present.Ends", "return clock.Never"}},
		agedTwin,
	},
	{
		"a part that was near a boundary is kept for any instant",
		[]edit{{earlierRounds, "return boundaryOf(&view) == b", "return view.Known"}},
		aged("short cut"),
	},
	{
		"a round at a still that gets no last look refuses from that",
		[]edit{{"engine/planner/fallback.go", "r.lane.use != evidence.Fresh {", "r.lane.use > evidence.AtStill {"}},
		catcher{"engine/planner", "RoundAtAStillThatGetsNoLastLookRefusesNobody", "gave 1 replies"},
	},
}
