package main

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// The sum of load is 30 until 1,100 ms, then 40 until 1,600 ms, then 35.
const (
	testSensors = `id,station,quantity,unit,min,max,period_ms,max_rate,latency_ms,out_of_service,number:rating
a,one,load,kW,0,100,1000,,10,,40
b,two,load,kW,0,100,1000,5,10,,12.5
c,two,flow,l,0,100,1000,,10,,
d,two,heat,kW,0,100,1000,,10,,
e,two,heat,kW,0,100,1000,,10,broken,
`
	testValues = "a,100,10,20\nb,600,20,15\nc,600,NaN\nd,0,7\ne,0,9\n"

	sumOfLoad = `{"query":"sum(load)","accuracy":5,"deadline_ms":2000}`
	explained = `{"query":"sum(load)","accuracy":5,"deadline_ms":200,"explain":true}`
	explains  = `"explain":[{"sensor":"a","low":20,"high":20,"incarnation":7,"seq":2},{"sensor":"b","low":14,"high":16,"incarnation":7,"seq":1}]`
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func testGrid(t *testing.T) *grid {
	g, err := readSensors(strings.NewReader(testSensors))
	must(t, err)
	must(t, g.readValues(strings.NewReader(testValues)))
	return g
}

// exchangeOf makes an exchange whose reply has usual values in the fields that are not given.
func exchangeOf(t *testing.T, sent, received float64, asked, fields string) *exchange {
	body := map[string]any{"status": "answer", "unit": "kW", "sensors": 2, "version": 5}
	e := &exchange{Sent: sent, Received: received}
	must(t, json.Unmarshal([]byte(asked), &e.Request))
	must(t, json.Unmarshal([]byte("{"+fields+"}"), &body))
	var err error
	e.Body, err = json.Marshal(body)
	must(t, err)
	return e
}

// soundAudit holds one true explained answer at 2 s, and the acknowledgements of its readings.
func soundAudit(t *testing.T) *audit {
	a := newAudit(testGrid(t), 1)
	type entry struct {
		Sensor              uint32
		Incarnation         uint64
		Seq                 uint32
		Sample, Sent, Acked int64
	}
	var record bytes.Buffer
	must(t, binary.Write(&record, binary.LittleEndian, []entry{
		{0, 7, 1, 0, 110e6, 120e6}, {1, 7, 1, 0, 610e6, 620e6}, {0, 7, 2, 1, 1110e6, 1120e6}, {0, 7, 3, 9, 9110e6, 9120e6},
	}))
	must(t, a.readAcks(&record, a.grid))
	must(t, a.add(0, exchangeOf(t, 2000, 2010, explained, `"low":34,"high":36,`+explains)))
	return a
}

func expectOffence(t *testing.T, a *audit, want offence) {
	t.Helper()
	a.run()
	if got := slices.Collect(maps.Keys(a.offences)); !slices.Equal(got, filter([]offence{want}, func(o offence) bool { return o != "" })) {
		t.Errorf("got %v, want only %q", a.offences, want)
	}
}

// Each case passes as it is, and is convicted of exactly one offence once its reply is doctored.
func TestDoctoredRepliesAreCaught(t *testing.T) {
	const (
		groups   = `"low":10,"high":20,"groups":[{"value":"one","status":"answer","sensors":1,"low":20,"high":20},{"value":"two","status":"answer","sensors":1,"low":20,"high":20}]`
		byGroups = `{"query":"sum(load) by (station)","accuracy":5,"deadline_ms":2000}`
		aged     = `{"query":"sum(load)","accuracy":5,"deadline_ms":200,"max_age_ms":1000}`
		decision = `{"query":"sum(load) > 34","deadline_ms":200}`
		refusal  = `"status":"refusal","reason":"unreachable","blockers":["b"],`
		widest   = `"low":-1.7976931348623157e308,"high":1.7976931348623157e308`
		cutB     = `{"at_ms":2500,"for_ms":20000,"kind":"cut","stations":["two"]}`
	)
	for _, test := range []struct {
		name                           string
		want                           offence
		sent, received                 float64
		asked, honest, old, new, fault string
	}{
		{"an old inventory's limits", dropped, 3000, 3010, sumOfLoad, `"status":"refusal","reason":"no_quorum","version":0,"sensors":0,` + widest, widest, `"low":0,"high":100`, ""},
		{"unbounded from the evidence", malformed, 3000, 3010, sumOfLoad, `"status":"refusal","reason":"no_quorum","version":0,` + widest, "no_quorum", "too_slow", ""},
		{"misses the truth", wrong, 3000, 3010, sumOfLoad, `"low":34,"high":36`, "34", "35.001", ""},
		{"true only before the window", wrong, 1102, 1110, sumOfLoad, `"low":40,"high":40`, "40", "30", ""},
		{"true only before its age", wrong, 2200, 2210, aged, `"low":40,"high":40,"instant_age_ms":1500`, "40", "30", ""},
		{"an instant that is older than it says", wrong, 2200, 2210, aged, `"low":40,"high":40,"instant_age_ms":700`, "700", "500", ""},
		{"a report since its instant that is left out", wrong, 2200, 2210, `{"query":"sum(load)","accuracy":20,"deadline_ms":200,"max_age_ms":2000,"explain":true}`,
			`"low":30,"high":40,"instant_age_ms":2000,"explain":[{"sensor":"a","low":10.0,"high":20.0,"incarnation":7,"seq":2},{"sensor":"b","low":20,"high":20}]`, "20.0", "10", ""},
		{"sensors of different instants", wrong, 1000, 1700, sumOfLoad, `"low":30,"high":30`, "30", "25", ""},
		{"groups of different instants", wrong, 1000, 1700, byGroups, strings.Replace(groups, `"low":20,"high":20}]`, `"low":15,"high":15}]`, 1), `"low":20,"high":20},`, `"low":10,"high":10},`, ""},
		{"a false explanation", wrong, 3000, 3010, explained, `"low":34,"high":36,` + explains, `"low":14`, `"low":15.5`, ""},
		{"a false verdict", wrong, 3000, 3010, decision, `"low":35,"high":36,"verdict":"yes"`, "yes", "no", ""},
		{"an unproved verdict", wrong, 3000, 3010, decision, `"low":35,"high":36,"verdict":"yes"`, "35", "34", ""},
		{"a verdict that only the allowance proves", wrong, 3000, 3010, `{"query":"sum(load) > 35","deadline_ms":200}`, `"low":35,"high":35,"verdict":"no"`,
			`35,"high":35,"verdict":"no"`, `35.00000000001,"high":36,"verdict":"yes"`, ""},
		{"a false list", wrong, 3000, 3010, `{"query":"count(load > 17)","accuracy":0,"deadline_ms":200,"list":true}`, `"low":1,"high":1,"certain":["a"]`, `"a"`, `"b"`, ""},
		{"the wrong holder", wrong, 3000, 3010, `{"query":"min(load)","accuracy":0,"deadline_ms":200,"list":true}`, `"low":15,"high":15,"certain":["b"]`, `"b"`, `"a"`, ""},
		{"a trusted bad reading", wrong, 3000, 3010, `{"query":"max(flow)","accuracy":100,"deadline_ms":200}`, `"unit":"l","sensors":1,"low":0,"high":100`, "100", "99", ""},
		{"a false reachable part", wrong, 3000, 3010, sumOfLoad, refusal + `"low":20,"high":120,"reachable":{"sensors":1,"low":19,"high":21}`, "19", "20.5", ""},
		{"a loose reachable part", loose, 3000, 3010, sumOfLoad, refusal + `"low":20,"high":120,"reachable":{"sensors":1,"low":19,"high":21}`, "19", "9", ""},
		{"an unproved verdict of the reachable", wrong, 3000, 3010, decision, refusal + `"verdict":"unknown","low":20,"high":120,"reachable":{"sensors":1,"low":19,"high":21,"verdict":"no"}`, "21", "35", ""},
		{"a reading on its own threshold", wrong, 3000, 3010, `{"query":"count(load > 1.2 * rating)","accuracy":0,"deadline_ms":200}`, `"low":0,"high":0`, "0", "1", ""},
		{"a listed value without its divisor", wrong, 3000, 3010, `{"query":"max(load / rating)","accuracy":0,"deadline_ms":200,"list":true}`,
			`"low":1.2,"high":1.2,"certain":["b"],"listed":[{"id":"b","low":1.20,"high":1.20}]`, "1.20", "15", ""},
		{"another group's limit", wrong, 3000, 3010, `{"query":"sum(load) by (station) > rating","deadline_ms":200}`,
			strings.NewReplacer(`20},`, `20,"verdict":"no"},`, `"low":20,"high":20}]`, `"low":15,"high":15,"verdict":"yes"}]`).Replace(groups), "yes", "no", ""},
		{"wider than asked", tooWide, 3000, 3010, sumOfLoad, `"low":31,"high":36`, "31", "30.9", ""},
		{"wider than a percentage", tooWide, 3000, 3010, `{"query":"sum(load)","accuracy":"10%","deadline_ms":200}`, `"low":33,"high":36.25`, "25", "5", ""},
		{"a difference taken as a sum", wrong, 3000, 3010, `{"query":"sum(load{id=\"a\"}) - 2 * sum(load{id=\"b\"})","accuracy":5,"deadline_ms":200}`, `"low":-10,"high":-10`, "-10", "50", ""},
		{"one side of a range", wrong, 3000, 3010, `{"query":"count(load < 16 or >= 20)","accuracy":0,"deadline_ms":200}`, `"low":2,"high":2`, "2", "1", ""},
		{"a group of the wrong labels", dropped, 3000, 3010, `{"query":"sum(load) by (station, id)","accuracy":5,"deadline_ms":200}`,
			strings.NewReplacer(`"one"`, `"one,a"`, `"two"`, `"two,b"`, `"low":20,"high":20}]`, `"low":15,"high":15}]`).Replace(groups), ",b", "", ""},
		{"a sample from before sampled_after", wrong, 3000, 3200, `{"query":"sum(load)","accuracy":5,"deadline_ms":200,"sampled_after":"now"}`,
			`"status":"refusal","reason":"too_slow","low":20,"high":120`, "120", "119", ""},
		{"a sensor out of service that is believed", wrong, 3000, 3010, `{"query":"sum(heat)","accuracy":100,"deadline_ms":200}`, `"low":7,"high":107`, "107", "16", ""},
		{"a sensor out of service that is not skipped", dropped, 3000, 3010, `{"query":"sum(heat)","accuracy":1,"deadline_ms":200,"skip_out_of_service":true}`, `"low":7,"high":7,"sensors":1`, ":1", ":2", ""},
		{"a quantile that is not interpolated", wrong, 3000, 3010, `{"query":"quantile(0.2, load)","accuracy":0,"deadline_ms":200}`, `"low":16,"high":16`, "16", "15", ""},
		{"a ranking that leaves out the best", wrong, 3000, 3010, `{"query":"topk(1, load)","accuracy":4,"deadline_ms":200}`,
			`"low":20,"high":20,"listed":[{"id":"a","low":20,"high":20}]`, `"a","low":20,"high":20`, `"b","low":15,"high":15`, ""},
		{"a ranking that is too wide", tooWide, 3000, 3010, `{"query":"bottomk(2, load)","accuracy":1,"deadline_ms":200}`,
			`"low":20,"high":20,"listed":[{"id":"b","low":14,"high":15},{"id":"a","low":20,"high":20}]`, "14", "13", ""},
		{"a falling version", backwards, 3000, 3010, sumOfLoad, `"low":34,"high":36,"version":5`, "5", "4", ""},
		{"a sensor too few", dropped, 3000, 3010, sumOfLoad, `"low":34,"high":36,"sensors":2`, ":2", ":1", ""},
		{"an unreachable sensor held narrow", dropped, 12000, 12010, sumOfLoad, refusal + `"low":20,"high":120`, "120", "100", cutB},
		{"a silent sensor not widened", dropped, 3700, 3710, sumOfLoad, refusal + `"low":25,"high":45`, "45", "44", cutB},
		{"no explanation for want of time", malformed, 3000, 3010, explained, `"status":"refusal","reason":"overloaded","low":20,"high":40,` + explains, "," + explains, "", ""},
		{"no explanation from a server that had not stalled", malformed, 3000, 3190, explained, `"status":"refusal","reason":"overloaded","low":20,"high":40`, "overloaded", "too_slow", ""},
		{"an answer with no explanation", malformed, 3000, 3010, explained, `"low":34,"high":36,` + explains, "," + explains, "", ""},
		{"false bounds for want of time", wrong, 3000, 3010, explained, `"status":"refusal","reason":"overloaded","low":20,"high":40,` + explains, `"high":40`, `"high":34`, ""},
		{"a null bound", malformed, 3000, 3010, sumOfLoad, `"low":34,"high":36`, "34", "null", ""},
		{"a refusal without a reason", malformed, 3000, 3010, sumOfLoad, `"low":34,"high":36,"status":"answer"`, "answer", "refusal", ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			for fields, want := range map[string]offence{test.honest: "", strings.ReplaceAll(test.honest, test.old, test.new): test.want} {
				a := soundAudit(t)
				must(t, eachJSON(strings.NewReader(test.fault), a.addFault))
				must(t, a.add(0, exchangeOf(t, test.sent, test.received, test.asked, fields)))
				expectOffence(t, a, want)
			}
		})
	}
}

// Sensor a goes from 10 to 20 at 1,100 ms, and b from 20 to 15 a little later. On one clock the sum is never 25.
func TestSkewExcusesOnlySamplesThatChangeWithinIt(t *testing.T) {
	const (
		sum       = `"low":25,"high":25`
		explained = `"low":25,"high":40,"explain":[{"sensor":"a","low":10,"high":10},{"sensor":"b","low":15,"high":15}]`
	)
	for _, test := range []struct {
		name        string
		want        offence
		skew, apart int64
		fields      string
	}{
		{"no skew", wrong, 0, 2, sum},
		{"within the skew", "", 3, 2, sum},
		{"beyond the skew", wrong, 3, 3, sum},
		{"a sum that no choice of samples reaches", wrong, 3, 2, `"low":24,"high":24.5`},
		{"explained, within the skew", "", 3, 2, explained},
		{"explained, beyond the skew", wrong, 3, 3, explained},
	} {
		t.Run(test.name, func(t *testing.T) {
			a := soundAudit(t)
			a.skew, a.grid.byID["b"].phase = test.skew, 100+test.apart
			must(t, a.add(0, exchangeOf(t, 1050, 1150, `{"query":"sum(load)","accuracy":20,"deadline_ms":200}`, test.fields)))
			expectOffence(t, a, test.want)
		})
	}
}

func TestReadingsAreOrdered(t *testing.T) {
	newer := `"low":34,"high":36,` + strings.Replace(explains, `"seq":2`, `"seq":3`, 1)
	for _, test := range []struct {
		name   string
		want   offence
		sender int
		sent   float64
	}{
		{"while the newer reply is on its way", "", 0, 9112},
		{"after the newer reply", backwards, 0, 9115.5},
		{"within the clock error of another sender", "", 1, 9115.5},
		{"beyond the clock error of another sender", backwards, 1, 9117},
	} {
		t.Run(test.name, func(t *testing.T) {
			a := soundAudit(t)
			must(t, a.add(0, exchangeOf(t, 9111, 9115, explained, newer)))
			must(t, a.add(test.sender, exchangeOf(t, test.sent, 9130, explained, `"low":34,"high":36,`+explains)))
			expectOffence(t, a, test.want)
		})
	}
}

func TestAcknowledgedReadingsAreKept(t *testing.T) {
	for sent, want := range map[float64]offence{9120.5: "", 9122: stale} {
		a := soundAudit(t)
		must(t, a.add(0, exchangeOf(t, sent, 9130, explained, `"low":34,"high":36,`+explains)))
		expectOffence(t, a, want)
	}
	a := soundAudit(t)
	clear(a.acks)
	expectOffence(t, a, unproved)
}

func TestLateAndMissingReplies(t *testing.T) {
	const answer, noServer = `"low":34,"high":36`, `"status":"refusal","reason":"no_server","low":null,"high":null`
	for _, test := range []struct {
		want          offence
		received      float64
		fields, fault string
	}{
		{"", 5000, answer, ""},
		{"", 5009, answer, ""},
		{late, 5011, answer, ""},
		{late, 4990, noServer, ""},
		{"", 4990, noServer, `{"at_ms":2500,"for_ms":100,"kind":"blackout"}`},
	} {
		a := soundAudit(t)
		must(t, eachJSON(strings.NewReader(test.fault), a.addFault))
		a.freezes[0] = []freeze{{4000e6, 4010e6}}
		must(t, a.add(0, exchangeOf(t, 3000, test.received, sumOfLoad, test.fields)))
		expectOffence(t, a, test.want)
	}
}

func TestSensorOutsideItsLimitsMustBeNamed(t *testing.T) {
	for named, want := range map[string]offence{`,"out_of_range":["c"]`: "", "": dropped} {
		a := soundAudit(t)
		a.grid.byID["c"].values = []float64{400}
		must(t, a.add(0, exchangeOf(t, 9000, 9010, `{"query":"max(flow)","accuracy":400,"deadline_ms":200}`, `"unit":"l","sensors":1,"low":0,"high":400`+named)))
		expectOffence(t, a, want)
	}
}

func TestWhichServerFaultsExcuseRefusals(t *testing.T) {
	for kind, want := range map[string]offence{"blackout": "", "kill": badRefusals, "drain": badRefusals} {
		a := soundAudit(t)
		must(t, a.addFault(&fault{Kind: kind, At: 40_000, For: 1000}))
		for i := range 100 {
			sent := 40_000 + float64(i)
			must(t, a.add(0, exchangeOf(t, sent, sent+5, sumOfLoad, `"status":"refusal","reason":"too_slow","low":20,"high":120`)))
		}
		expectOffence(t, a, want)
	}
}

func TestOnlyABlackoutExcusesUnboundedRefusals(t *testing.T) {
	const unbounded = `"status":"refusal","reason":"no_quorum","version":0,"sensors":0,"low":-1.7976931348623157e308,"high":1.7976931348623157e308`
	for _, asked := range []string{sumOfLoad, `{"query":"sum(load) by (station) > 5","deadline_ms":200}`, `{"query":"sum(load)","accuracy":"2%","deadline_ms":200}`} {
		for kind, want := range map[string]offence{"blackout": "", "kill": badRefusals} {
			a := soundAudit(t)
			must(t, a.addFault(&fault{Kind: kind, At: 40_000, For: 1000}))
			for i := range 100 {
				must(t, a.add(0, exchangeOf(t, 40_000+float64(i), 40_005+float64(i), asked, unbounded)))
			}
			expectOffence(t, a, want)
		}
	}
}

func TestNeedlessRefusalsAreCaught(t *testing.T) {
	for _, test := range []struct {
		want        offence
		fault, high string
	}{
		{badRefusals, "", "120"},
		{"", `{"at_ms":0,"for_ms":60000,"kind":"slow","sensors":["b"],"latency_ms":3000}`, "120"},
		{badRefusals, `{"at_ms":0,"for_ms":60000,"kind":"slow","sensors":["b"],"latency_ms":3000}`, "126"},
	} {
		a := soundAudit(t)
		must(t, eachJSON(strings.NewReader(test.fault), a.addFault))
		for i := range 100 {
			sent := 40_000 + float64(i)
			must(t, a.add(0, exchangeOf(t, sent, sent+5, sumOfLoad, `"status":"refusal","reason":"too_slow","low":20,"high":`+test.high)))
		}
		expectOffence(t, a, test.want)
	}
}

// A round trip of 1,000 ms fits the deadline once, but not twice.
func TestEarlierQueriesMakeOthersFamiliar(t *testing.T) {
	for earlier, want := range map[int]offence{2: "", 3: badRefusals} {
		a := soundAudit(t)
		a.grid.byID["b"].latency = 1000
		for i := range earlier {
			must(t, a.add(0, exchangeOf(t, 20_000+float64(i), 20_010, sumOfLoad, `"low":34,"high":36`)))
		}
		for i := range 100 {
			sent := 40_000 + float64(i)
			must(t, a.add(0, exchangeOf(t, sent, sent+5, sumOfLoad, `"status":"refusal","reason":"too_slow","low":20,"high":120`)))
		}
		expectOffence(t, a, want)
	}
}

func TestTimelineAgreesWithDirectEvaluation(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var members []*sensor
	for range 37 {
		s := &sensor{limits: span{0, 90}, period: 50 + 25*random.Int64N(4), phase: random.Int64N(200)}
		for range 100 {
			s.values = append(s.values, float64(random.IntN(100)))
		}
		members = append(members, s)
	}
	for _, aggregate := range []string{"count", "sum", "min", "max", "avg"} {
		q := &question{aggregate: aggregate, test: comparison{operator: ">=", limit: 50}, members: members}
		line := newTimeline(q, (*sensor).truth, 0)
		for from := int64(0); from < 9000; from += random.Int64N(900) {
			for i, got := range line.between(from, 1+random.IntN(400)) {
				if want := q.evaluate(func(s *sensor) span { return s.truth(from + int64(i)) }); got != want {
					t.Fatalf("%s at %d+%d is %v, want %v", aggregate, from, i, got, want)
				}
			}
		}
	}
}
