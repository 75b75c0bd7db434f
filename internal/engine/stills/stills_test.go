package stills

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/model/clock"
)

func at(seconds float64) clock.Time { return clock.Time(seconds * float64(time.Second)) }

func alone(clock.Time) *deal.Vantage { return new(deal.Vantage) }

func TestQuestionIsGatheredOnlyWhileItRecurs(t *testing.T) {
	var h Habits
	request := &api.Request{Query: "sum(load)", Accuracy: api.Within(100), DeadlineMs: 200, MaxAgeMs: 5000}
	for i, step := range []struct{ asked, gathered bool }{{true, false}, {true, true}, {false, true}, {false, true}, {false, false}} {
		still := at(4.5 * float64(i+1))
		if step.asked {
			h.Note(still.Add(-time.Second), alone, request, deal.Caller{})
		}
		if h.Due(still-1) || !h.Due(still) {
			t.Fatalf("still %d is not due at %v", i, still)
		}
		due := h.Take(still, alone(still))
		if (len(due) == 1) != step.gathered || h.Latest() != still {
			t.Fatalf("at still %d, which it puts at %v: %+v", i, h.Latest(), due)
		}
		for _, g := range due {
			if g.Request.Accuracy.Value != 99 || g.Left() != Deadline {
				t.Errorf("it gathers with %+v", g)
			}
		}
	}
	if h.Take(at(27), alone(0)); h.Due(clock.Never) {
		t.Error("the habit is never forgotten")
	}
}

func TestCallersWithBudgetsPayForTheirOwnGatherings(t *testing.T) {
	var h Habits
	var due []Gathering
	for _, still := range []clock.Time{at(4.5), at(9)} {
		for _, caller := range []deal.Caller{{Client: "a"}, {Client: "b"}, {Client: "c", Budget: 9}} {
			h.Note(still-1, alone, &api.Request{Query: "count(load > 1)", Accuracy: api.Within(2), DeadlineMs: 200}, caller)
		}
		due = h.Take(still, alone(still))
	}
	if len(due) != 2 || due[0].Caller.Budget != 0 || due[1].Caller.Client != "c" || due[1].Request.Accuracy.Value != 2 {
		t.Errorf("got %+v", due)
	}
}

func TestStillsCountFromWhenTheSiteBegan(t *testing.T) {
	if since := sinceStill(at(101), &deal.Vantage{SiteBegan: at(53)}); since != 3*time.Second {
		t.Errorf("the still was %v ago", since)
	}
}

func TestStageAfterLookingBack(t *testing.T) {
	for name, c := range map[string]struct {
		maxAgeMs int
		plight   Plight
		stage    Stage
	}{
		"usual":                {5000, Plight{Still: at(10), Periodic: true}, AtStill},
		"a short age":          {4999, Plight{Still: at(10), Periodic: true}, AsFresh},
		"no stills":            {5000, Plight{Still: None, Periodic: true}, AsFresh},
		"read when asked":      {5000, Plight{Still: at(10)}, AsFresh},
		"beside fresh queries": {5000, Plight{Still: at(10), Periodic: true, AskedFresh: true}, BesideFresh},
	} {
		if stage := c.plight.Next(at(12), &api.Request{MaxAgeMs: c.maxAgeMs}); stage != c.stage {
			t.Errorf("%s: stage %d, and not %d", name, stage, c.stage)
		}
	}
}
