package check

import (
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
)

func aged(maxAgeMs int, instantAgeMs int64) func(*Record) {
	return func(r *Record) { r.Request.MaxAgeMs, r.Reply.InstantAgeMs = maxAgeMs, instantAgeMs }
}

func TestEachRuleOfOlderInstants(t *testing.T) {
	// a is 17 from 7 s until 8 s, and then 18.
	const a = `sum(load{id="a"})`
	explainingA := func(seq uint32, low, high float64) func(*Record) {
		return func(r *Record) {
			explaining(1, seq, low, high)(r)
			r.Reply.Explain[0].Sensor = "a"
		}
	}
	acked := []Ack{{At: 9050 * ms, Incarnation: 1, Seq: 2, Sample: 9}}
	cutC := []workload.Fault{{Kind: workload.Cut, At: 10 * time.Second, For: 20 * time.Second, Sensors: []string{"c"}}}
	for _, c := range []struct {
		name, want string
		record     Record
		run        Run
	}{
		{"true within its age", "", asked(9900, a, 0, 17, 17, sensors(1), aged(2000, 2000)), Run{}},
		{"older than was allowed", "wrong", asked(9900, a, 0, 17, 17, sensors(1), aged(1900, 2000)), Run{}},
		{"older than it says", "wrong", asked(9900, a, 0, 17, 17, sensors(1), aged(2000, 1900)), Run{}},
		{"silent about its age", "wrong", asked(9900, a, 0, 19, 19, sensors(1), aged(2000, 0)), Run{}},
		{"an age that nobody asked for", "wrong", asked(9900, a, 0, 19, 19, sensors(1), aged(0, 5)), Run{}},
		{"refusal about an earlier instant", "wrong", asked(9900, a, 0, 16, 17, sensors(1), aged(2000, 2000), refused(api.TooSlow)), Run{}},
		{"widened to the newest report", "", asked(9900, a, 5, 17, 19, aged(2000, 2000), explainingA(2, 17, 19)), Run{Acks: acked}},
		{"from an older report", "stale", asked(9900, a, 5, 17, 19, aged(2000, 2000), explainingA(1, 17, 19)), Run{Acks: acked}},
		{"not widened to the report that it names", "stale", asked(9900, a, 5, 17, 18, aged(2000, 2000), explainingA(2, 17, 18)), Run{Acks: acked}},
		{"from before a sensor was lost", "dropped", asked(18100, "sum(load)", 5, 90, 91, aged(60_000, 10_000)), Run{Faults: cutC}},
	} {
		t.Run(c.name, func(t *testing.T) {
			run := smallRun(t, c.record)
			run.Acks, run.Faults = c.run.Acks, c.run.Faults
			var kinds []string
			result := Judge(run)
			for _, o := range result.Offences {
				kinds = append(kinds, o.Kind)
			}
			if got := strings.Join(kinds, ","); got != c.want {
				t.Errorf("found %q, want %q\n%v", got, c.want, result)
			}
		})
	}
}

func TestInstantIsNeverBeforeItsInventory(t *testing.T) {
	for from, wrong := range map[time.Duration]int{7900 * ms: 0, 8000 * ms: 1} {
		run := smallRun(t, asked(9900, `sum(load{id="a"})`, 0, 17, 17, sensors(1), aged(5000, 5000)))
		run.Editions = []Edition{{Inventory: run.Inventory, Truth: run.Truth, From: from, Until: never}}
		if r := Judge(run); r.Wrong != wrong {
			t.Errorf("with an inventory from %v, %d replies were wrong, want %d", from, r.Wrong, wrong)
		}
	}
}

// Sensor a reports 10, 90 and 10. Sensor b was 49 only before that 90.
func TestEarlierInstantMustHoldEveryReportSince(t *testing.T) {
	for high, wrong := range map[float64]int{10: 1, 90: 0} {
		record := asked(4900, `max(load{id=~"a|b"})`, 100, 49, max(49, high), aged(4000, 4000))
		record.Request.Explain, record.Reply.Sensors = true, 2
		record.Reply.Explain = []api.Explanation{{Sensor: "a", Low: 10, High: high, Incarnation: 1, Seq: 3}, {Sensor: "b", Low: 49, High: 49}}
		run := smallRun(t, record)
		run.Truth[0].Values = []float64{10, 10, 10, 90, 10, 10}
		run.Acks = []Ack{{At: 3050 * ms, Incarnation: 1, Seq: 2, Sample: 3}, {At: 4050 * ms, Incarnation: 1, Seq: 3, Sample: 4}}
		if r := Judge(run); r.Wrong != wrong || len(r.Offences) != wrong {
			t.Errorf("with a up to %v: %v", high, r)
		}
	}
}

// Sensor a is 17 from 7 s, and a reply leaves out the 19 that has been acknowledged since.
func TestLaterReportsCountForEveryKindOfSensorAndBesideEdits(t *testing.T) {
	for name, c := range map[string]struct {
		read     string
		editedAt time.Duration
		stale    int
	}{
		"on demand":           {inventory.OnDemand, 0, 1},
		"when asked":          {inventory.WhenAsked, 0, 1},
		"before its own edit": {"", 20 * time.Second, 1},
		"after its own edit":  {"", 9 * time.Second, 0},
	} {
		record := asked(9900, `sum(load{id="a"})`, 5, 17, 18, sensors(1), aged(2000, 2000), explaining(1, 2, 17, 18))
		record.Reply.Explain[0].Sensor = "a"
		run := smallRun(t, record)
		run.Acks = []Ack{{At: 9050 * ms, Incarnation: 1, Seq: 2, Sample: 9}}
		if run.Inventory.List()[0].Read = c.read; c.read == inventory.WhenAsked {
			for k := range run.Truth[0].Values {
				at := time.Duration(k) * time.Second
				run.Truth[0].Times, run.Truth[0].Lapses = append(run.Truth[0].Times, at), append(run.Truth[0].Lapses, at+time.Second)
			}
		}
		if next := smallRun(t).Inventory; c.editedAt > 0 {
			next.List()[0].Period *= 2
			run.Editions = []Edition{{Inventory: run.Inventory, Truth: run.Truth, Until: never}, {Inventory: next, Truth: run.Truth, From: c.editedAt, Until: never}}
		}
		if r := Judge(run); r.Stale != c.stale || len(r.Offences) != c.stale {
			t.Errorf("%s: %v", name, r)
		}
	}
}
