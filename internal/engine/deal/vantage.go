package deal

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
)

// Vantage is what a server's site replica knew after one tick, for those that answer through other partitions. It is never changed.
type Vantage struct {
	Stamp
	At clock.Time
	// Catalog is of the whole site, and has been in use since EditedAt.
	Catalog  *query.Catalog
	EditedAt clock.Time
	Era      uint64
	// Fences has all that were in force when the site's latest barrier began. What was asked under others must be asked again.
	Fences Fences
	// Confirmed is the site's latest barrier. No instant before Since may be used: this server had no replica then, or its clock stood still.
	Confirmed clock.Instant
	Since     clock.Time
	// InTouch says that a majority of the servers has answered lately. CutOff is set sooner, while it may yet be a brief stall.
	InTouch, CutOff bool
	// Missed is the partitions that other servers may reach although this one does not.
	Missed []uint64
	// Peers has those that the present replica has heard.
	Peers []Peer
	// SiteBegan is about the same moment on every server.
	SiteBegan clock.Time
	// The server itself last stood idle from PausedAt until WokeAt.
	PausedAt, WokeAt clock.Time
}

// Peer is another server's latest beat, which it Sent by its own clock, and which Arrived by this one's.
type Peer struct {
	Origin        uint64
	Sent, Arrived clock.Time
	// Trip is the quickest round trip of late.
	Trip time.Duration
}

// A longer gap between the site's ticks than longestGap was a pause of this server.
const longestGap = 20 * time.Millisecond

// Succeed gives a vantage its catalog, and what follows from the last one, which may be nil.
func (v *Vantage) Succeed(last *Vantage, catalog *query.Catalog) {
	if v.Catalog, v.EditedAt, v.PausedAt, v.WokeAt = catalog, v.At, v.At, v.At; last == nil {
		return
	}
	if v.PausedAt = last.At; v.At.Sub(last.At) <= longestGap {
		v.PausedAt, v.WokeAt = last.PausedAt, last.WokeAt
	}
	if catalog == last.Catalog {
		v.EditedAt = last.EditedAt
	}
}

// Listened is how long this server has been running between two times. Its own pause must not be held against others.
func (v *Vantage) Listened(from, until clock.Time) time.Duration {
	if until.Sub(v.At) > longestGap {
		until = v.At
	}
	return until.Sub(from) - max(0, v.WokeAt.Sub(max(from, v.PausedAt)))
}

// Peer returns nil for a server that has not been heard.
func (v *Vantage) Peer(server int) *Peer {
	for i := range v.Peers {
		if (wire.ReplyID{Origin: v.Peers[i].Origin}).Server() == server {
			return &v.Peers[i]
		}
	}
	return nil
}

// MadeAt is the latest that a reply can have been made. It is Never for "now", and if that reply's server has restarted or sent no beat since.
func (v *Vantage) MadeAt(id string) clock.Time {
	parsed, ok := wire.ParseReplyID(id)
	if ok && v.Origin != 0 && parsed.Origin == v.Origin {
		return parsed.Made
	}
	if p := v.Peer(parsed.Server()); ok && p != nil && p.Origin == parsed.Origin && parsed.Made <= p.Sent {
		return clock.NoLater(p.Arrived, parsed.Made.Sub(p.Sent))
	}
	return clock.Never
}

// Stamp is what a server puts on each of its replies.
type Stamp struct {
	// Origin is as in a reply's ID, or zero until the registry has admitted this start.
	Origin, Version   uint64
	WallClockOffsetMs int64
}

// Date gives a reply its instant and its version, which after a barrier is as high as any before.
// One that rests on no evidence may have had no barrier, and has neither.
func (s Stamp) Date(r *api.Reply, instant clock.Time) *api.Reply {
	if instant != clock.Never {
		r.InstantMs, r.Version = s.WallClockOffsetMs+int64(instant)/int64(time.Millisecond), s.Version
	}
	return r
}

// Name gives a reply its ID. No serial is used twice.
func (s Stamp) Name(r *api.Reply, now clock.Time, serial uint64) {
	r.ID = wire.ReplyID{Origin: s.Origin, Made: now, Serial: serial}.String()
}
