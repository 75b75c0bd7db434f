package planner

import (
	"slices"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/evidence"
)

// behindWithProbes is a field process that owes, at 2.1 s, a reply about the last sample for each of many meters. A min needs only the first.
func behindWithProbes(t *testing.T) *bench {
	b := newBench(t, append([]meter{within(10)}, slices.Repeat([]meter{within(1).around(90)}, 600)...)...)
	b.runUntil(2100 * ms)
	for i := range int32(len(b.meters)) {
		b.store.RecordProbe(b.now, evidence.ProbeRequest{Sensor: i, From: 1, Through: 1})
	}
	return b
}

func TestProbeThatIsHeldBackFollowsTheReplyToTheLast(t *testing.T) {
	for _, r := range []api.Request{request("min(load)", 1, 200), request("count(load > 55)", 0, 200)} {
		b := behindWithProbes(t)
		b.after(20*ms, func() { b.hear(0, b.report(0, 1, 1, false)) })
		b.expect(2105*ms, r, api.Answer, 0)
	}
}

func TestProbeThatIsHeldBackBehindAnOverdueReplyIsGivenUp(t *testing.T) {
	if took := behindWithProbes(t).expect(2105*ms, request("min(load)", 1, 800), api.Refusal); took > 100*ms {
		t.Errorf("the refusal took %v", took)
	}
}
