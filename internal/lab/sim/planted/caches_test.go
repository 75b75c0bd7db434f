package planted

func stale(cache string) catcher {
	return catcher{"lab/sim/chaos", "UnderRandomFaults", "stale cache: the " + cache}
}

// cacheBugs are built with the tag "invariants".
var cacheBugs = []bug{
	{
		"a vouch leaves the sketch as it was",
		[]edit{{"engine/evidence/write.go", "s.drawSketch(&s.sketches[index], sensor, index)", "if sensor.latestRead || sensor.latestSeq == 0 {\ns.drawSketch(&s.sketches[index], sensor, index)\n}"}},
		stale("sketch"),
	},
	{
		"a sample group stays as slow as it once was",
		[]edit{{"engine/evidence/health.go", "wasLag == sampleGroup.SlowestLag", "false"}},
		stale("summary"),
	},
	{
		"a station's vouch is no revision",
		[]edit{{"engine/evidence/revisions.go", "\ts.revisions[station]++\n\ts.revisedWhole[station].reply", "\ts.revisedWhole[station].reply"}},
		stale("revision"),
	},
}
