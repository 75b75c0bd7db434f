package cluster

import (
	"context"
	"slices"

	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/cluster/lineage"
	"halden.example/bracket/internal/model/clock"
)

// lateAfter leaves a change's caller time to ask for its confirmation, so that it is not recorded twice.
const lateAfter = 4 * heartbeatInterval

// lateConfirmation is a leader's work on a change that was made while a server was away.
// Its caller has gone, but the change must outrank old disks once every server has it.
type lateConfirmation struct {
	change   lineage.Position
	dueAt    clock.Time
	probe    probe
	proposed bool
}

func (m *Member) confirmLate() {
	s, l := m.seat, m.lead
	c, asked := &l.late, s.history.Asked()
	if asked.Index <= s.history.Confirmed.Index {
		return
	}
	if c.change != asked {
		*c = lateConfirmation{change: asked, dueAt: m.now.Add(lateAfter)}
	}
	voters := len(s.memberList.Voters())
	awaited := len(l.spreading) > 0 || slices.ContainsFunc(l.logged, func(p *proposal) bool { return p.everyMember })
	if c.proposed || m.now < c.dueAt || voters == 1 || awaited || m.storedEverywhere() < asked.Index {
		return
	}
	if m.sendProbe(&c.probe); c.probe.committed() && m.withRoom(&c.probe) == voters {
		c.proposed = true
		m.remark(disk.Remark{Confirmed: asked, Late: true})
	}
}

func (m *Member) remark(r disk.Remark) {
	if m.leading() {
		m.lead.short = append(m.lead.short, &proposal{kind: disk.EntryConfirmed, data: r.Encode()})
	}
}

// ProposeUnasked is Propose for a change that the servers make by themselves. It is confirmed only along with a later one.
// Old disks make such changes too, and must not seem to have confirmed changes of their own.
func (m *Member) ProposeUnasked(data []byte, done func(error)) {
	m.remark(disk.Remark{Unasked: true})
	m.Propose(data, false, done)
}

// ProposeUnasked is Member.ProposeUnasked. If ctx ends first, the change may still be made.
func (s *Server) ProposeUnasked(ctx context.Context, data []byte) error {
	return s.await(ctx, func(done func(error)) { s.member.ProposeUnasked(data, done) })
}
