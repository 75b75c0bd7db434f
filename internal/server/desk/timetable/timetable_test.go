package timetable

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/query"
)

func TestEveryDeadlineLeavesTimeForBothEngineAndClient(t *testing.T) {
	large := &query.Question{Sets: []*query.Set{{Members: make([]int32, 480_000)}}}
	for ms := api.MinDeadlineMs; ms <= api.MaxDeadlineMs; ms++ {
		for _, explain := range []bool{false, true} {
			times := For(&api.Request{DeadlineMs: ms, Explain: explain}, large)
			if times.Engine <= 0 || times.GiveUp <= times.Engine || times.Deadline-times.GiveUp < 5*time.Millisecond {
				t.Fatalf("explain %v: %+v", explain, times)
			}
			if !explain && times.Deadline-times.Engine >= 50*time.Millisecond {
				t.Fatalf("a prompt sensor would not fit: %+v", times)
			}
		}
	}
}
