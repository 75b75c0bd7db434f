package span_test

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/deal"
)

// The limits may be wrong, and only the partition can know.
func TestIntervalByLimitsWaitsHalfItsDeadlineForAPartition(t *testing.T) {
	for _, back := range []int{100, 1000} {
		s := newSite(1, 3)
		s.partitions[2].setDeaf(true)
		s.after(back, func() { s.partitions[2].setDeaf(false) })
		c := s.ask(1, api.Request{Query: "count(load > 100)", Accuracy: api.Within(0), DeadlineMs: 2000}, 0)
		status, least := s.await(t, c).Status, min(time.Duration(back)*tick, 950*time.Millisecond)
		if took := c.repliedAt.Sub(c.sent); status != api.Answer || took < least || took > least+150*time.Millisecond {
			t.Errorf("with the partition back after %d ticks, %v took %v", back, c, took)
		}
	}
}

// A partition whose replicas have all been passed over is taken to be silent, and later to be lost.
func TestDistantReplicaIsNotPassedOverBeforeItCouldAnswer(t *testing.T) {
	s, opens := newSite(1, 3), 0
	s.far, s.slowBeats = 60, 60
	s.pass(12 * time.Second)
	s.tap = func(m *deal.Message) {
		if m.Open != nil {
			opens++
		}
	}
	c := s.ask(1, api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: 2000}, 0)
	if s.await(t, c).Status != api.Answer || opens != 1 {
		t.Errorf("after %d tries of the distant partition, got %v", opens, c)
	}
}
