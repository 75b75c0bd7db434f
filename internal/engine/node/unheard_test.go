package node

import (
	"fmt"
	"testing"
	"time"

	"halden.example/bracket/api"
)

func TestDecisionOnASumIsRefusedUntilEachSensorIsHeard(t *testing.T) {
	over := api.Request{Query: `sum(level{id=~"p000|p010"}) > 150`, DeadlineMs: 200}
	for offset, later := range map[float64]api.Verdict{200: api.Unknown, 0: api.No} {
		m := newMeters(t, meterCount, 500*ms)
		m.ask(`sum(level{id="p000"})`, 1, 3*time.Second)
		m.offset = offset
		if reply := m.request(over); reply.Verdict != api.Unknown {
			t.Errorf("offset %v, before the first read: got %+v", offset, reply)
		}
		m.pass(2 * time.Second)
		if reply := m.request(over); reply.Verdict != later {
			t.Errorf("offset %v, after it: got %+v", offset, reply)
		}
	}
}

// p000 to p002 have read about 22, and p010 has yet to be read.
func TestOnlyAVerdictThatRestsOnUnheardLimitsIsWithheld(t *testing.T) {
	const set = `level{id=~"p00[012]|p010"}`
	for form, want := range map[string]api.Verdict{
		"min(%s) < 50": api.Yes, "max(%s) > 10": api.Yes, "count(%s > 10) >= 3": api.Yes, "quantile(0.5, %s) < 50": api.Yes,
		"avg(%s) < 50": api.Unknown, "quantile(0.7, %s) < 50": api.Unknown, "quantile(0.3, %s) > 10": api.Unknown,
	} {
		m := newMeters(t, meterCount, 500*ms)
		m.ask(`sum(level{id="p000"})`, 1, 3*time.Second)
		if reply := m.request(api.Request{Query: fmt.Sprintf(form, set), DeadlineMs: 200}); reply.Verdict != want {
			t.Errorf("%s: got %+v", form, reply)
		}
	}
}
