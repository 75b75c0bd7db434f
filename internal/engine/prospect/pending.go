package prospect

import (
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
)

// askAgainAfter is how often a station that does not reply is asked for a vouch.
const askAgainAfter = 500 * time.Millisecond

// Pending guesses when the requests of all servers will leave, and when they will be answered.
// Every request passes through it on its way to the store's record.
type Pending struct {
	store *evidence.Store
	// probePace counts the probes that are known.
	probePace clock.Pace
	// onLineUntil is when an unanswered request no longer counts as keeping its line busy.
	onLineUntil map[*evidence.DeviceRequest]clock.Time
}

// Use moves to another store, and must come first. The pace goes on if that store has succeeded the last.
func (p *Pending) Use(store *evidence.Store) {
	if p.store == nil || p.store.Field != store.Field {
		p.probePace = clock.Rested
	}
	p.store, p.onLineUntil = store, map[*evidence.DeviceRequest]clock.Time{}
}

// NoteProbe notes a request for a probe, and reports whether it asks for more than a recent one did.
func (p *Pending) NoteProbe(at clock.Time, r evidence.ProbeRequest) (isNew bool) {
	p.store.NoteTry(at, r.Sensor)
	if request := p.store.Layout.RequestOf(r.Sensor); request != nil {
		return p.noteRead(at, r, request)
	}
	if !p.store.RecordProbe(at, r) {
		return false
	}
	p.takeTurn(at, r.Wait)
	sensor, station := p.store.Sensor(r.Sensor), p.store.Station(p.store.StationOf(r.Sensor))
	if station.Synced && sensor.SilentSince == clock.Never {
		expect(station.Process, at.Add(r.Wait+replyLags*sensor.Lag))
	}
	return true
}

// NoteVouch notes a request for a vouch, and reports whether it asks for more than is on its way.
func (p *Pending) NoteVouch(at clock.Time, r evidence.VouchRequest) (isNew bool) {
	station := p.store.SampleGroup(r.SampleGroup).Station
	state, patience := p.store.Station(station), PatienceFor(r.Deadline)
	if r.LastCall {
		patience = NoPatience
	}
	owes := state.OwedSince != clock.Never
	hastens := patience < min(state.Patience, state.AskedPatience) // A lease may have overruled the last request, and would this one too.
	if !state.Synced || state.Seq > r.Seq || owes && at.Sub(state.AskedAt) < askAgainAfter && !hastens {
		return false
	}
	if p.store.HoldsBackVouchRequest(at, station) {
		return false
	}
	p.store.ShortenPatience(station, patience)
	due := expect(state.Process, max(at, p.store.View(r.SampleGroup, evidence.Instant{At: at}).Began.Add(state.Patience)))
	if owes && at.Sub(state.AskedAt) > 2*askAgainAfter {
		p.store.HopeUntil(station, due) // A station with nothing to say may have been back for long.
	}
	p.store.RecordVouchRequest(at, station, due)
	return true
}

// expect notes an order that a process can answer from the given time on, and returns when that answer is overdue.
func expect(process *evidence.Process, from clock.Time) (due clock.Time) {
	due = from.Add(linkTrips*process.RoundTrip + evidence.Slack)
	process.AnswerDue = min(process.AnswerDue, due)
	return due
}
