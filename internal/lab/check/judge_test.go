package check

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/testkit/testtool"
)

const ms = time.Millisecond

// In second k, a is 10+k from its start, b is 50-k from half past, and c stays at 30.
// So the sum is 90 in the second half of each second, and 91 in the first.
const threeSensors = `id,station,quantity,unit,min,max,period_ms,cost,latency_ms,feeder
a,s1,load,kW,0,100,1000,1,20,east
b,s2,load,kW,0,100,1000,1,20,east
c,s3,load,kW,0,100,1000,1,100,west
`

func smallRun(t *testing.T, records ...Record) Run {
	t.Helper()
	v, err := sheet.Read(strings.NewReader(threeSensors))
	testtool.Must(t, err)
	truth := []workload.Series{{}, {Phase: 500 * ms}, {Values: []float64{30}}}
	for k := range 50 {
		truth[0].Values = append(truth[0].Values, float64(10+k))
		truth[1].Values = append(truth[1].Values, float64(50-k))
	}
	return Run{Inventory: v, Truth: truth, Records: records}
}

// asked is a query with a 500 ms deadline that is answered after 100 ms, then changed by edits.
func asked(sentMs int, query string, accuracy, low, high float64, edits ...func(*Record)) Record {
	r := Record{
		Sent: time.Duration(sentMs) * ms, Received: time.Duration(sentMs+100) * ms,
		Request: api.Request{Query: query, Accuracy: api.Within(accuracy), DeadlineMs: 500},
		Reply:   &api.Reply{Status: api.Answer, Low: low, High: high, Sensors: 3, Version: 7},
	}
	for _, edit := range edits {
		edit(&r)
	}
	return r
}

func refused(reason api.Reason) func(*Record) {
	return func(r *Record) { r.Reply.Status, r.Reply.Reason = api.Refusal, reason }
}

func taking(tookMs int) func(*Record) {
	return func(r *Record) { r.Received = r.Sent + time.Duration(tookMs)*ms }
}

func deadline(deadlineMs int) func(*Record) {
	return func(r *Record) { r.Request.DeadlineMs = deadlineMs }
}

func version(v uint64) func(*Record) { return func(r *Record) { r.Reply.Version = v } }
func sensors(n int) func(*Record)    { return func(r *Record) { r.Reply.Sensors = n } }

func verdict(v api.Verdict) func(*Record) {
	return func(r *Record) { r.Request.Accuracy, r.Reply.Verdict = api.Accuracy{}, v }
}

func bySecondSender(r *Record) { r.Sender = 2 }

func percent(r *Record) { r.Request.Accuracy.Percent = true }

func explaining(incarnation uint64, seq uint32, low, high float64) func(*Record) {
	return func(r *Record) {
		r.Request.Explain, r.Reply.Sensors = true, 1
		r.Reply.Explain = []api.Explanation{{Sensor: "c", Low: low, High: high, Incarnation: incarnation, Seq: seq}}
	}
}

func groups(east, west float64) func(*Record) {
	return func(r *Record) {
		r.Reply.Groups = []api.Group{
			{Value: "west", Status: api.Answer, Low: west, High: west, Sensors: 1},
			{Value: "east", Status: api.Answer, Low: east, High: east, Sensors: 2},
		}
	}
}

// At 2 s, a goes from 11 to 12. A little later b goes from 49 to 48. On one clock the sum is never 89.
func TestSkewExcusesOnlySamplesThatChangeWithinIt(t *testing.T) {
	for _, c := range []struct {
		name             string
		skew, apart      time.Duration
		sum              float64
		wrong, needsSkew int
	}{
		{"no skew", 0, 2 * ms, 89, 1, 0},
		{"within the skew", 3 * ms, 2 * ms, 89, 0, 1},
		{"beyond the skew", 3 * ms, 3 * ms, 89, 1, 0},
		{"a sum that no choice of samples reaches", 3 * ms, 2 * ms, 88.5, 1, 0},
		{"true without it", 3 * ms, 2 * ms, 91, 0, 0},
	} {
		run := smallRun(t, asked(1950, "sum(load)", 0, c.sum, c.sum))
		run.Skew, run.Truth[1].Phase = c.skew, c.apart
		if r := Judge(run); r.Wrong != c.wrong || r.TrueBySkew != c.needsSkew {
			t.Errorf("%s: %d wrong and %d true by skew, want %d and %d", c.name, r.Wrong, r.TrueBySkew, c.wrong, c.needsSkew)
		}
	}
}

func TestEachRule(t *testing.T) {
	const sum, west = "sum(load)", `sum(load{feeder="west"})`
	const net = `sum(load{feeder="east"}) - 2 * ` + west
	inf := math.Inf(1)
	cutC := []workload.Fault{{Kind: workload.Cut, At: 10 * time.Second, For: 10 * time.Second, Sensors: []string{"c"}}}
	slowA := []workload.Fault{{Kind: workload.Slow, At: 10 * time.Second, For: time.Second, Stations: []string{"s1"}, Latency: 400 * ms}}
	kill := []workload.Fault{{Kind: workload.Kill, At: 10 * time.Second, For: 5 * time.Second}}
	two := []workload.Fault{kill[0], {Kind: workload.Pause, At: 12 * time.Second, For: time.Second, Server: 2}}
	blackout := []workload.Fault{{Kind: workload.Blackout, At: 10 * time.Second, For: 5 * time.Second}}
	acked := []Ack{{At: 2 * time.Second, Sensor: 2, Incarnation: 4, Seq: 9}}
	usual := asked(100, sum, 5, 88, 92, deadline(200))
	only := func(r ...Record) []Record { return r }
	for _, c := range []struct {
		name, want string
		run        Run
	}{
		{"true answer", "", Run{Records: only(asked(2100, sum, 0, 91, 91))}},
		{"true only late in the window", "", Run{Records: only(asked(2400, sum, 0, 90, 90))}},
		{"true only before the window", "wrong", Run{Records: only(asked(2500, sum, 0, 91, 91))}},
		{"true only after the window", "wrong", Run{Records: only(asked(2399, sum, 0, 90, 90))}},
		{"within the clock error", "", Run{ClockError: 2 * ms, Records: only(asked(2501, sum, 0, 91, 91))}},
		{"a from before its sample and b from after its own", "wrong", Run{Records: only(asked(1900, sum, 0, 89, 89, taking(700), deadline(1000)))}},
		{"groups of one instant", "", Run{Records: only(asked(2100, "min(load) by (feeder)", 0, 12, 30, groups(12, 30)))}},
		{"one false group", "wrong", Run{Records: only(asked(2100, "min by (feeder) (load)", 0, 12, 31, groups(12, 31)))}},
		{"missing groups", "dropped", Run{Records: only(asked(2100, "min(load) by (feeder)", 0, 12, 30))}},
		{"wider than the accuracy", "wrong", Run{Records: only(asked(2100, sum, 1, 90, 92))}},
		{"relative accuracy", "", Run{Records: only(asked(2100, sum, 2, 90, 91.8, percent))}},
		{"relative accuracy taken of the far end", "wrong", Run{Records: only(asked(2100, sum, 2, 90, 91.82, percent))}},
		{"count on its limit", "", Run{Records: only(asked(2100, "count(load >= 30)", 0, 2, 2), asked(2100, "count(load > 30)", 0, 1, 1))}},
		{"other matchers", "", Run{Records: only(asked(2100, `max(load{feeder!="west", feeder=~"e.*"})`, 0, 49, 49, sensors(2)))}},
		{"proven verdict", "", Run{Records: only(asked(2100, sum+" > 80", 0, 81, 200, verdict(api.Yes)))}},
		{"lucky verdict", "wrong", Run{Records: only(asked(2100, sum+" > 80", 0, 80, 200, verdict(api.Yes)))}},
		{"verdict that a dead sensor need not block", "bad refusal", Run{Faults: cutC, Records: only(asked(11100, sum+" > 50", 0, 40, 200, verdict(api.Unknown), refused(api.Unreachable)))}},
		{"verdict that a dead sensor blocks", "", Run{Faults: cutC, Records: only(asked(11100, sum+" > 80", 0, 61, 161, verdict(api.Unknown), refused(api.Unreachable)))}},
		{"bound within the allowance", "", Run{Records: only(asked(2100, sum, 0, 91+5e-11, 91+5e-11))}},
		{"bound beyond the allowance", "wrong", Run{Records: only(asked(2100, sum, 0, 91+2e-10, 91+2e-10))}},
		{"verdict from a bound within the allowance", "wrong", Run{Records: only(asked(2100, sum+" > 91", 0, 91+5e-11, 92, verdict(api.Yes)))}},
		{"refusal for rounding", "bad refusal", Run{Faults: cutC, Records: only(asked(18100, sum, 100-1e-13, 61, 161, refused(api.Unreachable)))}},
		{"difference", "", Run{Records: only(asked(2100, net, 0, 1, 1))}},
		{"difference taken as a sum", "wrong", Run{Records: only(asked(2100, net, 0, 121, 121))}},
		{"dead sensor that is subtracted", "", Run{Faults: cutC, Records: only(asked(18100, net, 1, -139, 61, refused(api.Unreachable)))}},
		{"the same, held too high", "dropped", Run{Faults: cutC, Records: only(asked(18100, net, 1, -138, 261, refused(api.Unreachable)))}},
		{"scaled verdict in decimal", "wrong", Run{Records: only(asked(2100, `0.1 * sum(load{id="a"}) > 1.2`, 0, 1.2+2e-16, 2, verdict(api.Yes), sensors(1)))}},
		{"sensors that cancel", "", Run{Records: only(asked(2100, sum+" - "+west, 0, 61, 61, sensors(2)))}},
		{"count outside a range", "", Run{Records: only(asked(2100, "count(load <= 12 or > 40)", 0, 2, 2), asked(2100, "count(load < 12 or > 40)", 0, 1, 1))}},
		{"one side of it", "wrong", Run{Records: only(asked(2100, "count(load <= 12 or > 40)", 0, 1, 1))}},
		{"dead sensor held inside it", "dropped", Run{Faults: cutC, Records: only(asked(18100, "count(load < 1 or > 99)", 0, 0, 0))}},
		{"groups of one label for two", "dropped", Run{Records: only(asked(2100, "min(load) by (feeder, id)", 0, 12, 30, groups(12, 30)))}},
		{"error", "failed", Run{Records: only(Record{Failure: "status 500"})}},

		{"on the deadline", "", Run{Records: only(asked(2000, sum, 5, 88, 92, taking(500)))}},
		{"late", "late", Run{ClockError: time.Second, Records: only(asked(2000, sum, 5, 88, 92, taking(501)))}},
		{"late by less than a freeze", "", Run{Freezes: []Freeze{{From: 2400 * ms, Until: 2420 * ms}}, Records: only(asked(2000, sum, 5, 88, 92, taking(519)))}},
		{"late in another sender's freeze", "late", Run{Freezes: []Freeze{{From: 2400 * ms, Until: 2420 * ms}}, Records: only(asked(2000, sum, 5, 88, 92, taking(519), bySecondSender))}},
		{"behind another sender's reply", "backwards", Run{ClockError: 5 * ms, Records: []Record{asked(2000, sum, 5, 88, 92), asked(2106, sum, 5, 88, 92, version(5), bySecondSender)}}},
		{"behind it within the clocks' error", "", Run{ClockError: 5 * ms, Records: []Record{asked(2000, sum, 5, 88, 92), asked(2104, sum, 5, 88, 92, version(6), bySecondSender)}}},
		{"as little behind the same sender's", "backwards", Run{ClockError: 5 * ms, Records: []Record{asked(1000, sum, 5, 88, 92, bySecondSender), asked(2000, sum, 5, 88, 92), asked(2104, sum, 5, 88, 92, version(6))}}},
		{"late by more than a freeze", "late", Run{Freezes: []Freeze{{From: 2400 * ms, Until: 2420 * ms}}, Records: only(asked(2000, sum, 5, 88, 92, taking(521)))}},
		{"late after a freeze before its window", "late", Run{Freezes: []Freeze{{From: 1000 * ms, Until: 2001 * ms}}, Records: only(asked(2000, sum, 5, 88, 92, taking(502)))}},
		{"no server as one of three is lost", "late", Run{Servers: 3, Faults: kill, Records: only(asked(10000, sum, 5, -inf, inf, refused(api.NoServer)))}},
		{"no quorum as one of three is lost", "bad refusal", Run{Servers: 3, Faults: kill, Records: only(asked(10000, sum, 5, 0, 300, refused(api.NoQuorum)))}},
		{"no server as the only one is lost", "", Run{Servers: 1, Faults: kill, Records: only(asked(10000, sum, 5, -inf, inf, refused(api.NoServer)))}},
		{"no quorum after two of three were lost", "", Run{Servers: 3, Faults: two, Records: only(asked(22900, sum, 5, 0, 300, refused(api.NoQuorum)))}},
		{"no quorum long after that", "bad refusal", Run{Servers: 3, Faults: two, Records: only(asked(23001, sum, 5, 0, 300, refused(api.NoQuorum)))}},
		{"no quorum as two of five are lost", "bad refusal", Run{Servers: 5, Faults: two, Records: only(asked(12500, sum, 5, 0, 300, refused(api.NoQuorum)))}},
		{"unbounded as one of three is lost", "bad refusal", Run{Servers: 3, Faults: kill, Records: only(asked(10000, sum, 5, -math.MaxFloat64, math.MaxFloat64, refused(api.NoQuorum), version(0)))}},
		{"unbounded just after a blackout", "", Run{Faults: blackout, Records: only(asked(24900, sum, 5, -math.MaxFloat64, math.MaxFloat64, refused(api.NoQuorum), version(0)))}},
		{"unbounded for a slow sensor", "wrong", Run{Faults: blackout, Records: only(asked(24900, sum, 5, -math.MaxFloat64, math.MaxFloat64, refused(api.TooSlow), version(0)))}},
		{"no quorum with a smaller inventory's limits", "wrong", Run{Faults: blackout, Records: only(asked(24900, sum, 5, 0, 50, refused(api.NoQuorum), version(0)))}},
		{"no quorum just after a blackout", "", Run{Faults: blackout, Records: only(asked(24900, sum, 5, 0, 300, refused(api.NoQuorum)))}},
		{"no quorum long after a blackout", "bad refusal", Run{Faults: blackout, Records: only(asked(25001, sum, 5, 0, 300, refused(api.NoQuorum)))}},

		{"falling version", "backwards", Run{Records: only(asked(2000, sum, 5, 88, 92), asked(2101, sum, 5, 88, 92, version(6)))}},
		{"overlapping queries", "", Run{Records: only(asked(2000, sum, 5, 88, 92), asked(2099, sum, 5, 88, 92, version(6)))}},
		{"older reading", "backwards", Run{Records: only(asked(2000, west, 5, 30, 30, explaining(4, 9, 30, 30)), asked(2200, west, 5, 30, 30, explaining(4, 8, 30, 30)))}},
		{"restarted station", "", Run{Acks: acked, Records: only(asked(2200, west, 5, 30, 30, explaining(5, 1, 30, 30)))}},
		{"older than acknowledged", "stale", Run{Acks: acked, Records: only(asked(2001, west, 5, 30, 30, explaining(4, 8, 30, 30)))}},
		{"acknowledged meanwhile", "", Run{Acks: acked, Records: only(asked(1999, west, 5, 30, 30, explaining(4, 8, 30, 30)))}},
		{"no report at the limits", "", Run{Acks: acked, Records: only(asked(2200, west, 100, 0, 100, explaining(0, 0, 0, 100)))}},
		{"false explanation", "wrong", Run{Records: only(asked(2200, west, 5, 30, 30, explaining(4, 9, 31, 31)))}},

		{"sensor left out", "dropped", Run{Records: only(asked(2100, sum, 50, 61, 100, sensors(2)))}},
		{"silent sensor kept at its last value", "dropped", Run{Faults: cutC, Records: only(asked(18100, sum, 5, 91, 91))}},

		{"refusal as tight as a cut allows", "", Run{Faults: cutC, Records: only(asked(18100, sum, 5, 58, 163, refused(api.Unreachable)))}},
		{"needlessly loose refusal", "bad refusal", Run{Faults: cutC, Records: only(asked(18100, sum, 5, 58, 164, refused(api.Unreachable)))}},
		{"refusal while a cut heals", "", Run{Faults: cutC, Records: only(asked(22900, sum, 5, 60, 160, refused(api.Unreachable)))}},
		{"refusal after a cut has healed", "bad refusal", Run{Faults: cutC, Records: only(asked(23100, sum, 5, 61, 161, refused(api.Unreachable)))}},
		{"min whose holder is slow", "", Run{Faults: slowA, Records: only(asked(10100, "min(load)", 1, 0, 31, refused(api.TooSlow)))}},
		{"loose min whose holder is slow", "bad refusal", Run{Faults: slowA, Records: only(asked(10100, "min(load)", 1, 0, 32, refused(api.TooSlow)))}},
		{"count that the slow sensor cannot spoil", "bad refusal", Run{Faults: slowA, Records: only(asked(10100, "count(load > 25)", 1, 1, 3, refused(api.TooSlow)))}},
		{"new query needs two round trips", "", Run{Records: only(usual, usual, asked(4100, sum, 5, 61, 161, deadline(200), refused(api.TooSlow)))}},
		{"familiar query needs one", "bad refusal", Run{Elsewhere: only(usual), Records: only(usual, usual, asked(4100, sum, 5, 61, 161, deadline(200), refused(api.TooSlow)))}},
		{"tighter than before is new", "", Run{Records: only(usual, usual, usual, asked(4100, sum, 4, 61, 161, deadline(200), refused(api.TooSlow)))}},
		{"too recent to be familiar", "", Run{Records: only(usual, usual, usual, asked(3050, sum, 5, 61, 161, deadline(200), refused(api.TooSlow)))}},
	} {
		t.Run(c.name, func(t *testing.T) {
			grid := smallRun(t)
			c.run.Inventory, c.run.Truth = grid.Inventory, grid.Truth
			result := Judge(c.run)
			var kinds []string
			for _, o := range result.Offences {
				kinds = append(kinds, o.Kind)
			}
			if got := strings.Join(kinds, ","); got != c.want || c.want != "bad refusal" && result.Valid != (c.want == "") {
				t.Errorf("found %q and valid=%v, want %q\n%v", got, result.Valid, c.want, result)
			}
		})
	}
}

func TestVerdictsAreJudgedInDecimal(t *testing.T) {
	for v, wrong := range map[api.Verdict]int{api.No: 0, api.Yes: 1} {
		sum := map[api.Verdict]float64{api.No: 0.3, api.Yes: math.Nextafter(0.3, 1)}[v]
		run := smallRun(t, asked(2100, "sum(load) > 0.3", 0, sum, sum, verdict(v)))
		run.Truth = []workload.Series{{Values: []float64{0.1}}, {Values: []float64{0.2}}, {Values: []float64{0}}}
		if r := Judge(run); r.Wrong != wrong {
			t.Errorf("%s: %v", v, r)
		}
	}
}

// From second 10 on, c reads badly or 400, and the other two add up to 61.
func TestBadAndOutOfRangeReadings(t *testing.T) {
	named := func(r *Record) { r.Reply.OutOfRange = []string{"c"} }
	blocked := refused(api.Unreachable)
	for _, c := range []struct {
		name, want string
		reading    float64
		record     Record
	}{
		{"stretched and named", "", 400, asked(20100, "sum(load)", 5, 61, 461, blocked, named)},
		{"not named", "dropped", 400, asked(20100, "sum(load)", 5, 61, 461, blocked)},
		{"not stretched", "dropped", 400, asked(20100, "sum(load)", 5, 61, 161, blocked, named)},
		{"stretched too far", "bad refusal", 400, asked(20100, "sum(load)", 5, 61, 470, blocked, named)},
		{"too soon to be known", "", 400, asked(10100, "sum(load)", 100, 61, 161)},
		{"refusal for a bad reading", "", math.NaN(), asked(20100, "sum(load)", 5, 61, 161, blocked)},
		{"one end of the limits for a bad reading", "dropped", math.NaN(), asked(20100, "sum(load)", 5, 61, 62)},
		{"refusal long before it", "bad refusal", math.NaN(), asked(5100, "sum(load)", 5, 61, 161, blocked)},
	} {
		run := smallRun(t, c.record)
		run.Truth[2].Values = append(slices.Repeat([]float64{30}, 10), c.reading)
		if r := Judge(run); len(r.Offences) > 0 != (c.want != "") || c.want != "" && r.Offences[0].Kind != c.want {
			t.Errorf("%s: want %q, got %v", c.name, c.want, r)
		}
	}
}

// c reads 400 from second 10, and badly from second 20. It is cut off from second 22.
func TestStretchMustOutlastBadReadings(t *testing.T) {
	named := func(r *Record) { r.Reply.OutOfRange = []string{"c"} }
	for _, sentMs := range []int{20100, 30100} {
		for high, dropped := range map[float64]int{161: 1, 461: 0} {
			run := smallRun(t, asked(sentMs, "sum(load)", 5, 61, high, refused(api.Unreachable), named))
			run.Truth[2].Values = slices.Concat(slices.Repeat([]float64{30}, 10), slices.Repeat([]float64{400}, 10), []float64{math.NaN()})
			run.Faults = []workload.Fault{{At: 22 * time.Second, For: time.Minute, Kind: workload.Cut, Sensors: []string{"c"}}}
			if result := Judge(run); result.Dropped != dropped || result.Broken() != dropped {
				t.Errorf("up to %g at %d ms:\n%s", high, sentMs, result)
			}
		}
	}
}

func TestOptionsOfAQueryAreJudged(t *testing.T) {
	aged := func(ageMs int64) func(*Record) {
		return func(r *Record) { r.Request.SampledAfter, r.Reply.SampleAgeMs = "now", ageMs }
	}
	listing := func(certain, possible []string) func(*Record) {
		return func(r *Record) { r.Request.List, r.Reply.Certain, r.Reply.Possible = true, certain, possible }
	}
	for _, c := range []struct {
		name, want string
		record     Record
	}{
		{"sampled since", "", asked(2100, "sum(load)", 5, 88, 92, deadline(2000), taking(1100), aged(1000))},
		{"sampled before", "stale", asked(2100, "sum(load)", 5, 88, 92, deadline(2000), taking(1100), aged(1200))},
		{"lists that add up", "", asked(2100, "count(load > 20)", 1, 1, 2, listing([]string{"b"}, []string{"c"}))},
		{"lists that do not", "wrong", asked(2100, "count(load > 20)", 1, 2, 2, listing([]string{"b"}, []string{"c"}))},
	} {
		if r := Judge(smallRun(t, c.record)); len(r.Offences) > 0 != (c.want != "") || c.want != "" && r.Offences[0].Kind != c.want {
			t.Errorf("%s: want %q, got %v", c.name, c.want, r)
		}
	}
}

// The window is from 2.1 s to 2.2 s, and c first took its sample at 2 s.
func TestSampleIsNewOnlyIfItWasTakenAgainWithinTheWindow(t *testing.T) {
	for _, c := range []struct {
		retaken []time.Duration
		wrong   int
	}{
		{nil, 1},
		{[]time.Duration{2099 * ms}, 1},
		{[]time.Duration{2099 * ms, 2201 * ms}, 1},
		{[]time.Duration{2150 * ms}, 0},
		{[]time.Duration{2099 * ms, 2150 * ms, 2201 * ms}, 0},
	} {
		run := smallRun(t, asked(2100, `sum(load{feeder="west"})`, 0, 30, 30, explaining(0, 0, 30, 30), func(r *Record) { r.Request.SampledAfter = "now" }))
		run.Truth[2].Times, run.Truth[2].Retaken = []time.Duration{0}, c.retaken
		if r := Judge(run); r.Wrong != c.wrong || r.Broken() != c.wrong {
			t.Errorf("taken again at %v: want %d wrong, got %v", c.retaken, c.wrong, r)
		}
	}
}

func TestShareOfGoodReplies(t *testing.T) {
	for _, c := range []struct {
		name                 string
		sentMs, total, loose int
		valid                bool
	}{
		{"1 in 100", 10_000, 100, 1, true},
		{"2 in 100", 10_000, 100, 2, false},
		{"too few for a class", 10_000, 99, 4, true},
		{"over 5% of new queries", 10_000, 99, 5, false},
		{"in the warm-up", 1000, 100, 100, true},
	} {
		run := smallRun(t)
		run.WarmUp = 5 * time.Second
		for i := range c.total {
			r := asked(c.sentMs+i, "sum(load)", 5, 88, 92)
			if i < c.loose {
				refused(api.TooSlow)(&r)
			}
			run.Records = append(run.Records, r)
		}
		if result := Judge(run); result.Valid != c.valid {
			t.Errorf("%s: valid=%v\n%v", c.name, result.Valid, result)
		}
	}
}
