// Package board decides what may be published of the standing questions at an instant. It does no I/O.
package board

import (
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/text/unicode/norm"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
)

// Lease is how long a server's word lasts. Without it, a slow question that is removed during an outage would show for minutes.
const Lease = 5 * time.Second

// Point is a standing question, or one of its groups.
type Point struct{ Question, Group string }

// Cause is why a point is unknown.
type Cause string

// Modbus gives each cause a number, in registers.go.
const (
	Refused    Cause = "refused"
	Overdue    Cause = "overdue"
	NoServer   Cause = "no_server"
	Denied     Cause = "denied"
	NoQuestion Cause = "no_question"
	NoGroup    Cause = "no_group"
	// Stopped is said only over MQTT.
	Stopped Cause = "stopped"
)

// Reading is a point at one instant. If its State is unknown, it has only a Cause, and its bounds are NaN.
type Reading struct {
	State       api.State
	Cause       Cause
	Verdict     api.Verdict
	Low, High   float64
	Unit, Query string
	// Instant is the earliest that it can speak of, and Until the last at which it may be used.
	Instant, Until clock.Time
}

// Unknown is the reading that claims nothing.
func Unknown(cause Cause) Reading {
	return Reading{State: api.StateUnknown, Cause: cause, Low: math.NaN(), High: math.NaN()}
}

// Board holds the servers' latest word on each question. Nothing in it is good by itself: Read judges it against the
// time, so no timer has to fire, and no failure has to be noticed, for a point to become unknown.
// A word is dated from when its request was sent, so any delay on the way, or pause here, only makes it older.
type Board map[string]*word

type word struct {
	sent clock.Time
	// lack, unless it is empty, is why no group has a reading.
	lack   Cause
	groups map[string]Reading
	// The latest reply seen was to this question, and is kept through a lack.
	question api.Standing
	round    round
}

// round is one asking of a question, at some time from earliest to latest.
type round struct {
	server int
	// leftMs is about when its reply left, on that server's wall clock. It is zero if the reply has no instant.
	leftMs           int64
	earliest, latest clock.Time
}

// precedes is false for two rounds whose order cannot be told.
// If the clock here has stood still, a later round can seem to be earlier, which its server's clock then belies.
func (r round) precedes(other round) bool {
	noEarlier := r.server == other.server && (r.leftMs == other.leftMs || other.leftMs != 0 && r.leftMs > other.leftMs)
	return r.latest < other.earliest && !noEarlier
}

// latest returns nil if a later request has already been answered.
func (b Board) latest(question string, sent clock.Time) *word {
	if b[question] == nil {
		b[question] = &word{sent: sent}
	}
	if w := b[question]; sent >= w.sent {
		return w
	}
	return nil
}

// Lack takes a server's word that it has nothing to give for a question.
func (b Board) Lack(question string, sent clock.Time, cause Cause) {
	if w := b.latest(question, sent); w != nil {
		w.sent, w.lack, w.groups = sent, cause, nil
	}
}

// Take takes a status that was requested at sent, and had come by received.
func (b Board) Take(s *api.StandingStatus, sent, received clock.Time) {
	if s.Reply == nil {
		b.Lack(s.Name, sent, Overdue)
		return
	}
	age := time.Duration(s.AgeMs) * time.Millisecond // rounded down
	r := round{s.Server, s.Reply.InstantMs + s.Reply.InstantAgeMs, clock.After(sent, -age-time.Millisecond), clock.NoLater(received, -age)}
	w := b.latest(s.Name, sent)
	// A server that lags must not bring back an answer that has since been followed by a refusal.
	if w == nil || w.question.Equal(s.Standing) && r.precedes(w.round) {
		return
	}
	*w = word{sent: sent, question: s.Standing, round: r}
	if s.Reply.Unbounded() {
		w.lack = Refused
		return
	}
	w.groups = readings(s, Reading{
		Instant: clock.After(r.earliest, -time.Duration(s.Reply.InstantAgeMs)*time.Millisecond),
		Until:   min(clock.After(r.earliest, s.OverdueAfter()), clock.After(sent, Lease)),
	})
}

// HeardSince reports whether all that Read can give as good was requested at since or later.
// Only that shows that it is not from before a pause in which this machine's clock stood still.
func (b Board) HeardSince(now, since clock.Time) bool {
	for _, w := range b {
		if w.goodFromBefore(since) && now <= clock.After(w.sent, Lease) {
			return false
		}
	}
	return true
}

// Since is a copy in which all that HeardSince would wait for has no server.
func (b Board) Since(since clock.Time) Board {
	later := maps.Clone(b)
	maps.DeleteFunc(later, func(_ string, w *word) bool { return w.goodFromBefore(since) })
	return later
}

func (w *word) goodFromBefore(t clock.Time) bool { return w.sent < t && w.lack == "" }

// Read judges a point as of now.
func (b Board) Read(now clock.Time, p Point) Reading {
	w := b[p.Question]
	if w == nil || now > clock.After(w.sent, Lease) {
		return Unknown(NoServer)
	} else if w.lack != "" {
		return Unknown(w.lack)
	}
	reading, found := w.groups[p.Group]
	if !found {
		reading, found = w.groups[norm.NFC.String(p.Group)]
	}
	if !found {
		return Unknown(NoGroup)
	} else if reading.Cause == "" && now > reading.Until {
		return Unknown(Overdue)
	}
	return reading
}

// readings has the empty name only for a question with no groups, so that neither their span nor one of them passes for a total.
func readings(s *api.StandingStatus, dated Reading) map[string]Reading {
	states, all := map[string]api.State{}, map[string]Reading{}
	for _, part := range s.Parts {
		if before, several := states[part.Group]; !several || slices.Index(urgency, part.State) > slices.Index(urgency, before) {
			states[part.Group] = part.State
		}
	}
	reply, groups := s.Reply, s.Reply.Groups
	if len(groups) == 0 {
		groups = []api.Group{{Status: reply.Status, Verdict: reply.Verdict, Low: reply.Low, High: reply.High}}
	}
	for _, g := range groups {
		all[g.Value] = Unknown(Refused)
		if state := states[g.Value]; g.Status == api.Answer && state != api.StateUnknown && slices.Contains(urgency, state) {
			r := dated
			r.State, r.Verdict, r.Low, r.High, r.Unit, r.Query = state, g.Verdict, g.Low, g.High, reply.Unit, s.Query
			all[g.Value] = r
		}
	}
	// A file may store an accent apart from its letter, or the site may.
	for _, g := range groups {
		composed := norm.NFC.String(g.Value)
		if _, taken := all[composed]; !taken {
			all[composed] = all[g.Value]
		}
	}
	if len(reply.Groups) > 0 {
		delete(all, "")
	}
	return all
}

// urgency picks one state for a question that has an alarm for each sensor.
var urgency = []api.State{api.StateAnswered, api.StateNo, api.StateUnknown, api.StatePending, api.StateHolds}
