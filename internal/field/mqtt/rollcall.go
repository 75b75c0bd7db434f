package mqtt

import (
	"slices"
	"time"

	"github.com/eclipse/paho.mqtt.golang/packets"

	"halden.example/bracket/internal/model/clock"
)

// A broker ends a connection within oustingTakes of accepting another with its client's name.
const oustingTakes = 500 * time.Millisecond

// rollCall finds which of some brokers are one, since a broker allows each client's name only once.
//
// It connects to them all with one spare name. Each that loses its connection then connects again, in turn, to see whom it ousts.
type rollCall struct {
	members []*member
	client  string
	// absent have yet to connect again, and returned is the last that has.
	absent   []*member
	returned *member
	// changedAt is when a connection was last accepted or ended.
	changedAt clock.Time
}

type member struct {
	*broker
	// spare is nil once it has ended.
	main, spare *session
	// group is equal for those that are one.
	group string
	// refused says that the call has shown nothing of it, so it may be any of the others.
	refused bool
}

func newRollCall(brokers []*broker) *rollCall {
	r := &rollCall{}
	for _, b := range brokers {
		if !slices.ContainsFunc(r.members, func(m *member) bool { return m.group == b.route() }) {
			m := &member{broker: b, main: b.session, group: b.route()}
			r.members = append(r.members, m)
			r.dial(m)
		}
	}
	return r
}

func (r *rollCall) dial(m *member) {
	if m.spare = m.dial(); r.client == "" {
		r.client = m.spare.name
	}
	m.spare.name = r.client
}

func (m *member) hangUp() {
	if m.spare != nil {
		m.config.Out.Close(m.spare.id)
	}
	m.spare = nil
}

func (r *rollCall) take(now clock.Time, e *Event) {
	for _, m := range r.members {
		if m.spare == nil || m.spare.id != e.Connection {
			continue
		} else if !m.spare.accepted {
			r.changedAt = now
		}
		if m.spare.take(now, e, func(packets.ControlPacket, bool) error { return nil }) != nil {
			r.lose(now, m)
		}
	}
}

func (r *rollCall) lose(now clock.Time, lost *member) {
	lost.hangUp()
	switch r.changedAt = now; {
	case r.returned == nil:
		r.absent = append(r.absent, lost)
	case r.returned.spare == nil:
		r.returned.group, lost.refused = r.returned.route(), true // It has ousted nobody.
	default:
		r.returned.group = lost.group
	}
}

// isSpoilt reports whether a broker has ended its main connection, so that the end of a spare one shows nothing.
func (r *rollCall) isSpoilt() bool {
	return slices.ContainsFunc(r.members, func(m *member) bool { return m.session != m.main })
}

func (r *rollCall) tick(now clock.Time) (isOver bool) {
	settled, quiet := r.changedAt.Add(oustingTakes), true
	for _, m := range r.members {
		for _, s := range []*session{m.main, m.spare} {
			if s == nil || s.accepted && s.dating.answeredAsOf >= settled {
				continue
			} else if quiet = false; s.accepted {
				s.dating.pingBy(settled)
				s.ping(now)
			}
		}
	}
	if !quiet || len(r.absent) == 0 {
		return quiet
	}
	r.returned, r.absent = r.absent[0], r.absent[1:]
	r.dial(r.returned)
	return false
}
