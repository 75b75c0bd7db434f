package stills

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
)

// Stage is the next kind of round for a query with an age. Only a Fresh one can end in a refusal.
type Stage uint8

// A query passes from later stages in this list to earlier ones. The numbers pass between servers.
const (
	// AsFresh is that of a query without an age, too.
	AsFresh Stage = iota
	// BesideFresh tells of its needs, but those do not show that fresh queries are being asked.
	BesideFresh
	// Quietly is fresh, but tells nobody of its needs. Those would have sensors push, and stations vouch, between stills.
	Quietly
	// AtStill is an ordinary round but for its instant, its view of the evidence, and probes that ask about that instant alone.
	AtStill
	// LookingBack reads earlier instants, and asks the field for nothing.
	LookingBack
)

// FirstStage is that of a query that has just come, or that gathers.
func FirstStage(request *api.Request, gathers bool) Stage {
	switch {
	case gathers:
		return AtStill
	case request.MaxAgeMs > 0:
		return LookingBack
	}
	return AsFresh
}

// Fresh reports whether the round's instant is after the query was sent.
func (s Stage) Fresh() bool { return s <= Quietly }

// None stands for the latest still where there has been none.
const None = -clock.Never

// Plight is what decides the next stage of a question that no earlier instant has answered.
type Plight struct {
	// Still is the latest.
	Still clock.Time
	// Periodic says that all its sensors are, since a read that is made later says little of a still.
	// AskedFresh says that fresh queries keep bringing later evidence of many.
	Periodic, AskedFresh bool
}

// Next gives the stage that follows LookingBack.
func (p Plight) Next(now clock.Time, request *api.Request) Stage {
	switch {
	case !Serve(request) || !p.Periodic || p.Still.Add(2*Every) < now:
		return AsFresh
	case p.AskedFresh:
		return BesideFresh
	}
	return AtStill
}

// MuchOf says when the parts of a question that are asked about afresh are too many for a still to serve it.
// Those that are so only beside other aged questions count for less, or one fresh script would take the whole site, question by question.
func MuchOf(fresh, beside, all int) bool { return 10*fresh+3*beside > 2*all }

// Awaited is the still for a query that has so long left: the latest, unless the next is so near that the field should be asked once for both.
func Awaited(now, latest clock.Time, request *api.Request, left time.Duration) clock.Time {
	if next := latest.Add(Every); !request.Hurry && next > now && next.Sub(now) < min(Every/6, left/4) {
		return next
	}
	return latest
}
