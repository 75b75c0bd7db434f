// Package timetable divides the time until a query's deadline.
package timetable

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/query"
)

// What it takes to encode, carry and decode one line of a reply.
const (
	perExplanation = 4 * time.Microsecond
	perGroup       = 2 * time.Microsecond
	perListed      = 300 * time.Nanosecond
	// perValue is for a listed sensor's interval, and for each of its labels.
	perValue = 1500 * time.Nanosecond
	// Those allow for shortText bytes of names and labels. Each one more takes perByte.
	shortText, perByte = 64 << 10, 3 * time.Nanosecond
	// The Python client takes perRanked longer than that to read each sensor of a ranking. The usual margin covers the first fewRanked.
	fewRanked, perRanked = 100, 5500 * time.Nanosecond
)

// LongestBriefReply is the most Work of a reply that is not lengthy.
const LongestBriefReply = time.Millisecond

// LongestInterim is the most Work of an interim refusal. A longer one would hold up those of other queries.
const LongestInterim = 5 * time.Millisecond

// MostInterimGroups is how many fit in that. A refusal with bounds cannot leave any out.
const MostInterimGroups = int(LongestInterim / perGroup)

// Timetable counts from a query's arrival at a server.
type Timetable struct {
	// The engine is asked to reply by Engine. At GiveUp the server refuses from physical limits instead.
	// The time from there until Deadline is for the way back to the client.
	Engine, GiveUp, Deadline time.Duration
	// GiveUpStarved is the earliest that a server short of CPU gives up.
	GiveUpStarved time.Duration
	// Work is what the reply's size adds to the way back.
	Work time.Duration
	// Text is the most bytes that the reply's names and labels take.
	Text int
}

// For returns the timetable of a request that has passed Catalog.Check.
func For(request *api.Request, question *query.Question) Timetable {
	allowed := time.Duration(request.DeadlineMs) * time.Millisecond
	size := question.ReplySize(request)
	work, reading := replyWork(request, question, size), time.Duration(0)
	if question.Aggregate.Lists() {
		reading = perRanked * time.Duration(max(0, size.Listed-fewRanked))
	}
	// The two margins together stay under 50 ms,
	// so that any sensor whose round trip fits the deadline with that much to spare can still be probed.
	wayBack := api.WayBack(allowed) + min(allowed/2, work+reading)
	slack := min(max(allowed/11, 2*time.Millisecond), 19*time.Millisecond) + min(allowed/10, work/4)
	giveUp := allowed - wayBack
	return Timetable{Engine: giveUp - slack, GiveUp: giveUp, GiveUpStarved: giveUp - min(allowed/5, 60*time.Millisecond), Deadline: allowed, Work: work, Text: size.Text}
}

// ToResolve is how long the search for a request's sensors may go on. The request has not been checked yet.
func ToResolve(request *api.Request) time.Duration {
	bounded := api.Request{DeadlineMs: min(max(request.DeadlineMs, api.MinDeadlineMs), api.MaxDeadlineMs)}
	spent := time.Duration(min(max(request.SpentMs, 0), bounded.DeadlineMs)) * time.Millisecond
	return For(&bounded, new(query.Question)).GiveUpStarved - spent
}

// Overtime is how long after Engine an answer can still replace the refusal that the engine has left.
func (t Timetable) Overtime() time.Duration { return (t.GiveUp - t.Engine) * 5 / 6 }

// SafeOvertime is the part of that which still leaves safeWayBack, for a caller that holds no interim refusal.
func (t Timetable) SafeOvertime() time.Duration {
	const safeWayBack = 20 * time.Millisecond
	return max(0, min(t.Overtime(), t.Deadline-t.Engine-t.Work-safeWayBack))
}

// BeginInOvertime gives the engine a query's overtime at once if little else is left.
// A second try may come this late, and still find its evidence there.
func BeginInOvertime(left, overtime time.Duration) (newLeft, newOvertime time.Duration) {
	if left < overtime {
		return left + overtime, 0
	}
	return left, overtime
}

// Sooner is how much earlier to reply on a machine where a goroutine waits this long for a core. A reply waits about four times:
// for its timer, to be written, to be read, and for its caller. The way back already has room for a little of that.
func (t Timetable) Sooner(lag time.Duration) time.Duration {
	return min(max(0, 4*lag-(t.Deadline-t.GiveUp)), t.GiveUp-t.GiveUpStarved)
}

// Later is how long after GiveUp the engine may go on, on a machine that has lately stood still for that long. It is for a caller that holds
// an interim refusal. Such a caller asks a second server when the first falls silent, and then waits almost until its deadline.
func (t Timetable) Later(stall time.Duration) time.Duration {
	const noticed = 10 * time.Millisecond
	if stall < noticed {
		return 0
	}
	return api.WayBack(t.Deadline) * 3 / 5
}

// Interim is when to send an interim refusal. A server that is short of CPU sends it sooner, since each of its waits can be several times the usual lag.
// It does not for a lengthy one, which is too dear to send while an answer is still likely.
func (t Timetable) Interim(starved bool) time.Duration {
	if starved && t.Work <= LongestBriefReply {
		return t.GiveUpStarved - min(t.Deadline/4, 100*time.Millisecond)
	}
	return t.GiveUpStarved
}

func replyWork(request *api.Request, question *query.Question, size query.ReplySize) time.Duration {
	var perSensor, work time.Duration
	if request.Explain {
		perSensor += perExplanation
	}
	if request.List {
		perSensor += perListed
	}
	for _, set := range question.Sets {
		work += perGroup + perSensor*time.Duration(set.Size())
	}
	return work + perValue*time.Duration(size.Listed*(1+len(request.Show))) + perByte*time.Duration(max(0, size.Text-shortText))
}
