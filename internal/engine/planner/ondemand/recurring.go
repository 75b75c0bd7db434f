package ondemand

import (
	"cmp"
	"math"
	"slices"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
)

const (
	// A query may come tolerance later than its gaps suggest. Those that come closer together than half that are one occasion.
	tolerance = 100 * time.Millisecond
	// A question recurs if it comes again within longestGap. Its next time is judged from the last gapsKept gaps.
	longestGap = 15*time.Minute + 10*time.Second
	gapsKept   = 8
	// maxRecurring bounds the questions that are remembered.
	maxRecurring = 4096
)

type recurringKey struct {
	query            string
	skipOutOfService bool
	set              int32
	// A decision has no class of width, since the width that it needs follows the value.
	deadlineClass, widthClass int
}

// recurring is a question with about one deadline and accuracy, over a set that has slow on-demand sensors.
type recurring struct {
	recurringKey
	// question is nil after a change of inventory.
	question *query.Question
	deadline time.Duration
	width    float64
	last     clock.Time
	// slow is found again from surveyAt on.
	slow     slowSet
	surveyAt clock.Time
	gaps     []time.Duration
}

// Recurs takes a server's note that a question was asked, for which reads in time may not do.
func (a *Ahead) Recurs(now clock.Time, asked evidence.Asked) {
	key := recurringKey{asked.Query, asked.SkipOutOfService, asked.Set, prospect.DeadlineClass(asked.Deadline), 0}
	if asked.Question.Decision == nil {
		key.widthClass = math.Ilogb(asked.Width)
	}
	h := a.recurringBy[key]
	if h == nil {
		if len(a.recurring) == maxRecurring {
			a.forget(func(h *recurring) bool { return len(h.gaps) == 0 })
		}
		if len(a.recurring) == maxRecurring {
			return
		}
		h = &recurring{recurringKey: key, width: asked.Width, surveyAt: now}
		at, _ := slices.BinarySearchFunc(a.recurring, key.widthClass, func(h *recurring, class int) int { return cmp.Compare(h.widthClass, class) })
		a.recurring, a.recurringBy[key] = slices.Insert(a.recurring, at, h), h
	} else if gap := now.Sub(h.last); gap < tolerance/2 {
		now = h.last
	} else {
		if _, until := h.expected(); len(h.gaps) > 1 && now > until.Add(2*until.Sub(h.last)) {
			h.gaps = h.gaps[:0] // It had stopped, and that pause says nothing of its pace.
		} else {
			h.gaps = append(h.gaps[max(0, len(h.gaps)+1-gapsKept):], gap)
		}
	}
	if asked.Width < h.width || asked.Question.Decision != nil {
		h.width = asked.Width
	}
	h.question, h.deadline, h.last = asked.Question, asked.Deadline, now
}

// expected is when the next query should come. The less regular they are, the longer one is waited for.
func (h *recurring) expected() (from, until clock.Time) {
	if len(h.gaps) == 0 {
		return clock.Never, h.last
	}
	shortest, longest := slices.Min(h.gaps), slices.Max(h.gaps)
	return h.last.Add(shortest), h.last.Add(longest + 4*(longest-shortest) + tolerance)
}

func (a *Ahead) forget(unwanted func(*recurring) bool) {
	a.recurring = slices.DeleteFunc(a.recurring, func(h *recurring) bool {
		gone := unwanted(h)
		if gone {
			delete(a.recurringBy, h.recurringKey)
		}
		return gone
	})
}

// ForgetIdle drops the questions that have stopped.
func (a *Ahead) ForgetIdle(now clock.Time) {
	a.forget(func(h *recurring) bool { return now.Sub(h.last) > longestGap })
}
