package cluster

import (
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/cluster/disk"
)

// An aside is a proposal that the servers make by themselves. It is as durable as any other once it is committed.
// But it is no change in a log's history: nobody waits for its outcome, so one that is lost must not call for an operator.

const (
	// MaxAside is the length of the longest.
	MaxAside = disk.PartBytes
	// maxAsides may wait at once. Each partition proposes its own, and with too few they crowd each other out.
	maxAsides = 64
	// asideLife is how long one waits for room on the disks. It is out of date by then.
	asideLife = 2 * time.Second
	// maxAsidesReplayed is maxReplayed for them. They come far more often, and are quick to apply.
	maxAsidesReplayed = 512
)

// asides is those that a leader has yet to put in the log.
type asides struct {
	waiting [][]byte
	lastAt  clock.Time
	probe   probe
}

// ProposeAside adds data to the log if it can, and otherwise drops it. The caller repeats it until it sees the effect.
func (m *Member) ProposeAside(data []byte) {
	if !m.leading() || len(data) > MaxAside {
		return
	}
	a := &m.lead.asides
	a.waiting, a.lastAt = append(a.waiting[max(0, len(a.waiting)+1-maxAsides):], data), m.now
	m.sendProbe(&a.probe)
}

func (m *Member) submitAsides() {
	a := &m.lead.asides
	if !a.probe.committed() {
		return
	}
	if isMajority(m.withRoom(&a.probe), len(m.seat.memberList.Voters())) {
		for _, data := range a.waiting {
			m.enqueue(&proposal{kind: disk.EntryAside, data: data})
		}
		a.waiting, a.probe = nil, probe{}
	} else if m.now.Sub(a.lastAt) > asideLife {
		a.waiting = nil
	}
}

// ProposeAside is Member.ProposeAside. It does not wait.
func (s *Server) ProposeAside(data []byte) { s.calls.Put(func() { s.member.ProposeAside(data) }) }
