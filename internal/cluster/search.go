package cluster

import (
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"halden.example/bracket/internal/clock"
)

const (
	seekInterval = 25 * time.Millisecond
	// seekMemory is how long a seek shows that its sender is there.
	seekMemory = 300 * time.Millisecond
	// patience is how long a seat without a leader hopes for one before it would join another group.
	patience = 600 * time.Millisecond
)

// search is the state of a server that is looking for a leader.
type search struct {
	leaderAt clock.Time // when a leader was last heard, or the start
	freeAt   clock.Time
	seekAt   clock.Time
	known    roster // loggedRoster, kept while the log stands still
	seekers  map[int]seeker
	founding *founding
	unlisted bool // the leader says that this server is not in the cluster
}

type seeker struct {
	seek
	heardAt clock.Time
}

func (m *Member) hasLeader() bool { return m.seat != nil && m.seat.leader != raft.None }

func (m *Member) free() bool { return m.now >= m.freeAt && m.founding == nil && !m.hasLeader() }

func (m *Member) knownRoster() roster {
	if m.known == nil {
		m.known = m.loggedRoster()
	}
	return m.known
}

func (m *Member) runSearch() {
	if m.hasLeader() {
		return
	}
	maps.DeleteFunc(m.seekers, func(_ int, s seeker) bool { return m.now.Sub(s.heardAt) > seekMemory })
	m.runFounding()
	if m.now < m.seekAt {
		return
	}
	m.seekAt = m.now.Add(seekInterval)
	msg := encode(kindSeek, m.ownSeek())
	everyone := slices.AppendSeq(m.knownRoster().servers(), maps.Keys(m.config.Servers))
	slices.Sort(everyone)
	for _, server := range slices.Compact(everyone) {
		if server != m.config.Self {
			m.config.Network.Send(server, msg, false)
		}
	}
	m.sendInvites()
}

func (m *Member) ownSeek() seek {
	own := seek{
		Free:     m.free() && m.flushed(),
		Voter:    m.knownRoster()[m.config.Self].Voter != 0,
		Hears:    slices.Sorted(maps.Keys(m.seekers)),
		Promised: m.stored.promised,
		Log:      m.stored.stamp(),
	}
	if s := m.seat; s != nil {
		own.Group, own.Seat, own.Resigned = s.group, s.id, s.resigned
		if m.flushed() {
			own.Round = s.round
		}
	}
	return own
}

func (m *Member) onSeek(from int, msg seek) {
	m.seekers[from] = seeker{msg, m.now}
	s := m.seat
	switch {
	case m.leading():
		_, listed := s.roster[from]
		if listed && msg.Group == s.group && serverOf(msg.Seat) == from {
			m.lead.applicants[from] = msg.Seat
		} else {
			m.config.Network.Send(from, encode(kindWelcome, welcome{s.group, s.generation, listed}), false)
		}
	case s != nil && msg.Seat == s.leader && msg.Resigned == s.term:
		m.Lost(from)
	}
}

func (m *Member) onWelcome(_ int, msg welcome) {
	switch s := m.seat; {
	case m.hasLeader():
	case !msg.Listed:
		m.unlisted = true
	case s == nil || s.group != msg.Group && (m.free() || msg.Generation > s.generation):
		m.takeSeat(msg.Group, msg.Generation)
	}
}
