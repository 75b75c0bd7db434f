package sim

import (
	"maps"
	"time"

	"halden.example/bracket/internal/model/wire"
)

// Milestones are when a field last got over each kind of trouble, counted from the workload's start. Zero is never.
type Milestones struct {
	// Linked is when the last link was made. It is zero while some process lacks one to some server.
	Linked time.Duration `json:"linked_ns,omitempty"`
	// Resumed is when a station had a snapshot acknowledged, or a frame whose acknowledgement was overdue.
	Resumed time.Duration `json:"resumed_ns,omitempty"`
	// Left is when a process took its stations away from each server, counted from 1.
	Left map[int]time.Duration `json:"left_ns,omitempty"`
}

// ackOverdue is longer than a server ever holds an acknowledgement back.
const ackOverdue = wire.LongestAckDelay + time.Second

// Join adds the milestones of another process, except for Linked.
func (m *Milestones) Join(other Milestones) {
	m.Resumed = later(m.Resumed, other.Resumed)
	for server, at := range other.Left {
		m.leave(server, later(m.Left[server], at))
	}
}

func later(a, b time.Duration) time.Duration {
	if a == 0 || b != 0 && b > a {
		return b
	}
	return a
}

func (m *Milestones) leave(server int, at time.Duration) {
	if m.Left == nil {
		m.Left = map[int]time.Duration{}
	}
	m.Left[server] = at
}

// Milestones has no Linked, since a field does not see its links being made.
func (f *Field) Milestones() Milestones {
	return Milestones{Resumed: f.milestones.Resumed, Left: maps.Clone(f.milestones.Left)}
}

// noteHome takes a message as it is sent.
func (f *Field) noteHome(server int, up *wire.Up) {
	if home, known := f.homes[up.Partition]; up.Move != 0 && (!known || home != server) {
		if f.homes[up.Partition] = server; known {
			f.milestones.leave(home+1, time.Duration(f.now))
		}
	}
}

// debt is what a station has sent since its last acknowledgement.
type debt struct {
	owed, snapshot bool
	since          time.Duration
}

func (d *debt) sent(now time.Duration, f *wire.Frame) {
	if !d.owed {
		d.owed, d.since = true, now
	}
	d.snapshot = d.snapshot || f.Snapshot
}

// acknowledged reports whether the station has resumed by that.
func (d *debt) acknowledged(now time.Duration) bool {
	resumed := d.snapshot || d.owed && now-d.since > ackOverdue
	*d = debt{}
	return resumed
}
