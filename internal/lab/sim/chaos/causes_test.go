package chaos

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/model/inventory"
)

func TestBlockerOutsideItsLimitsIsNeverJustSlow(t *testing.T) {
	f, blocked := newFalseTrial(880057, nil), 0
	if err := f.run(); err != nil {
		t.Fatal(err)
	}
	for _, r := range f.Records {
		if r.Reply != nil && slices.ContainsFunc(r.Reply.Blockers, func(id string) bool { return slices.Contains(r.Reply.OutOfRange, id) }) {
			if blocked++; r.Reply.Reason != api.Unreachable {
				t.Fatalf("at %v, got %+v", r.Sent, r.Reply)
			}
		}
	}
	if blocked == 0 {
		t.Error("no blocker was outside its limits")
	}
}

func TestDeadlineTooShortForNewSamplesNamesTheSlowSensors(t *testing.T) {
	meters := steadyMeters(10, 20, 30, 40)
	meters[0].declare = func(row *inventory.Sensor) { row.Period = 3 * time.Second }
	meters[2].declare = func(row *inventory.Sensor) { row.Period = 5 * time.Second }
	for name, s := range besideADeadMeter(t, meters) {
		r := s.request(api.Request{Query: `sum(load{id!="m3"})`, Accuracy: api.Within(1), DeadlineMs: 2000, SampledAfter: "now"})
		if r.Reason != api.TooSlow || !slices.Equal(slices.Sorted(slices.Values(r.Blockers)), []string{"m0", "m2"}) {
			t.Errorf("%s: got %+v", name, r)
		}
	}
}

// Its coordinator runs out of time before the partitions have named their blockers. That is rare, so many timings are tried.
func TestKnownBugShortRefusalAcrossPartitionsNamesNoBlocker(t *testing.T) {
	const ms = time.Millisecond
	for gap := 70 * ms; gap < 170*ms; gap += ms {
		f := newFalseTrial(880003, nil)
		f.unexplained = true
		for f.RunUntil(time.Second); f.Now() < falseEnds; f.RunUntil(f.Now() + gap) {
			f.ask(api.Request{Query: "max(load)", Accuracy: api.Within(0), DeadlineMs: 200}, f.between(120*ms, 150*ms))
		}
		if slices.ContainsFunc(f.Records, func(r check.Record) bool {
			return r.Reply != nil && r.Reply.Reason == api.TooSlow && r.Reply.Blockers == nil
		}) {
			return
		}
	}
	t.Error("every such refusal names a blocker, so update docs/known-issues.md")
}
