package deal

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/wire"
)

// Vantage is what a server's site replica knew after one tick, for those that answer through other partitions. It is never changed.
type Vantage struct {
	Stamp
	At clock.Time
	// Catalog is of the whole site, and has been in use since EditedAt.
	Catalog  *query.Catalog
	EditedAt clock.Time
	Era      uint64
	// Confirmed is the site's latest barrier. No instant before Since may be used: this server had no replica then, or its clock stood still.
	Confirmed clock.Instant
	Since     clock.Time
	// InTouch says that a majority of the servers has answered lately. CutOff is set sooner, while it may yet be a brief stall.
	InTouch, CutOff bool
	// Peers has those that have been heard since Began.
	Peers []Peer
	Began clock.Time
}

// Peer is another server's latest beat, which it Sent by its own clock, and which Arrived by this one's.
type Peer struct {
	Origin        uint64
	Sent, Arrived clock.Time
	// Trip is the quickest round trip of late.
	Trip time.Duration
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
