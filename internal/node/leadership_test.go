package node

import (
	"testing"
	"time"

	"halden.example/bracket/internal/wire"
)

type surpassing struct {
	*leader
	surpassed uint64
}

func (s *surpassing) Surpass(epoch uint64) { s.surpassed = epoch }

func TestLeaderWithNoInventoryLearnsOfLostHistory(t *testing.T) {
	const seen = epoch + 500
	s := &surpassing{leader: &leader{now: start}}
	var err error
	if s.Node, err = New(Config{Self: 1, Out: s}); err != nil {
		t.Fatal(err)
	}
	s.Lead(s.now, epoch)
	s.FromField(s.now, s.now, 1, &wire.Up{Seek: true, Session: seen << epochShift, Key: 1})
	if s.surpassed != 0 {
		t.Fatal("a leader that may only be out of date raised the epoch")
	}
	s.pass(time.Millisecond)
	if s.surpassed != seen {
		t.Errorf("it surpassed epoch %d, and the field has seen %d", s.surpassed, seen)
	}
}
