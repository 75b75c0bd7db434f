package ask

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"halden.example/bracket/api"
)

func TestPrintedIntervalHoldsTheRealOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		low := random.NormFloat64() * 1e4
		high := low + random.ExpFloat64()*[]float64{1e-9, 0.01, 1, 1e5}[random.IntN(4)]
		text := intervalText(low, high, "")
		from, to, found := strings.Cut(text, " to ")
		if !found {
			to = from
		}
		shownLow, _ := strconv.ParseFloat(from, 64)
		shownHigh, _ := strconv.ParseFloat(to, 64)
		if shownLow > low || shownHigh < high {
			t.Fatalf("[%v, %v] was printed as %s", low, high, text)
		}
	}
}

func TestDescribeReply(t *testing.T) {
	decided := []api.Group{
		{Value: "f10", Status: api.Answer, Verdict: api.Yes}, {Value: "f11", Status: api.Answer, Verdict: api.No}, {Value: "f9", Status: api.Answer, Verdict: api.Yes},
	}
	for want, reply := range map[string]*api.Reply{
		"answer: 15010.2 to 15388.9 kW\n":         {Status: api.Answer, Low: 15010.2345, High: 15388.8123, Unit: "kW"},
		"yes: 7\n":                                {Status: api.Answer, Verdict: api.Yes, Low: 7, High: 7},
		"answer: 7 (oldest sample 41.2s old)\n":   {Status: api.Answer, Low: 7, High: 7, SampleAgeMs: 41_230},
		"answer: 8\n 0 sensors":                   {Status: api.Answer, Low: 8, High: 8, SampleAgeMs: 2000},
		"REFUSED (no_server): nothing is known\n": api.NoServerReply(),
		"s\uFFFD[2J  6.1s        a b\n": {
			Status: api.Refusal, Reason: api.Unreachable,
			BlockedStations: []api.BlockedStation{{Station: "s\x1b[2J", Sensors: []string{"a", "b"}, SilentMs: 6100}},
		},
		"3 groups (2 yes: f9 f10; 1 no), all within 0": {Status: api.Answer, Groups: decided},
		"f9 yes 0 0 f10 yes 0 0 f11 no":                {Status: api.Answer, Groups: decided},
		"17     REFUSED  0 to 9":                       {Status: api.Refusal, Groups: []api.Group{{Value: "17", Status: api.Refusal, High: 9}}},
	} {
		if got := describeReply(reply); !strings.Contains(strings.Join(strings.Fields(got), " "), strings.Join(strings.Fields(want), " ")) {
			t.Errorf("want %q in:\n%s", want, got)
		}
	}
}

func TestRefusalThatManyStationsBlockIsBrief(t *testing.T) {
	r := &api.Reply{Status: api.Refusal, Reason: api.TooSlow, BlockedStations: make([]api.BlockedStation, api.MaxBlockers)}
	for i := range api.MaxBlockers {
		r.Blockers = append(r.Blockers, "m"+strconv.Itoa(i))
		r.BlockedStations[i].Station = "s" + strconv.Itoa(i)
		r.BlockedStations[i/25].Sensors = append(r.BlockedStations[i/25].Sensors, r.Blockers[i])
	}
	r.BlockedStations[70].SilentMs, r.BlockedStations[80].SilentMs = 9000, 350
	got := strings.Join(strings.Fields(describeReply(r)), " ")
	want := "SENSORS s70 9s (not named) s0 0s m0 m1 m2 m3 m4 m5 m6 m7 and 17 more s1"
	if !strings.Contains(got, want) || !strings.HasSuffix(got, "m82 and 17 more and at least 95 more stations; --json gives the reply's whole list") {
		t.Errorf("got:\n%s", describeReply(r))
	}
}

func TestExactValueIsPrintedWithoutTheNoiseOfRounding(t *testing.T) {
	for value, want := range map[float64]string{
		609.9999999999993: "610", -406.7500000000004: "-406.75", 0: "0",
		609.999999999: "609.999999999", 1234567.891234: "1234567.891234", 1000000000000001: "1000000000000001",
	} {
		if got := partText(&api.Reachable{Low: value, High: value}, ""); got != want {
			t.Errorf("%v was printed as %s", value, got)
		}
	}
}
