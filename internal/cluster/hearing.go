package cluster

import (
	"cmp"

	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/cluster/lineage"
	"halden.example/bracket/internal/model/clock"
)

// hear notes what a process has said of its disk.
func (m *Member) hear(from int, stray bool, said *lineage.Summary, call *welcome) *lineage.Word {
	w := m.heard.Of(from, stray)
	w.Disk, w.At, w.Leads, w.Listed = *said, m.now, call != nil, call != nil && call.Listed
	return w
}

func (m *Member) view() *lineage.View {
	v := &lineage.View{
		Self: m.config.Self, Now: m.now, Own: m.ownSummary(), Heard: m.heard, Witnesses: m.witnesses, RolledBack: m.rolledBack,
		HasLeader: m.hasLeader(), Free: m.free() && m.flushed(), Restless: m.now >= m.freeAt && m.founding == nil,
		Hopeful: m.gatheredAt != clock.Never || m.now.Sub(m.leaderAt) < waitForMissing,
		Aside:   m.outranked && (m.seat == nil || m.joining()), Superseded: m.stored.Barred == disk.Superseded,
	}
	if s := m.seat; s != nil {
		v.Group, v.Ballot = s.group, s.ballot
	}
	for server, p := range m.currentMemberList() {
		if p.Vacant {
			v.Absent = append(v.Absent, server)
		}
	}
	return v
}

// actOn takes the step that a word calls for.
func (m *Member) actOn(w *lineage.Word) {
	switch step := m.view().Decide(w); step {
	case lineage.Wait, lineage.Found:
	case lineage.Join:
		m.takeSeat(w.Disk.Group, w.Disk.Log.Ballot)
	case lineage.StandAside:
		m.standAside()
		m.actOn(w)
	case lineage.Contest:
		if m.leading() {
			m.welcome(w.Server)
		} else {
			m.sendSeek(w.Server)
		}
	case lineage.Unlisted:
		m.unlisted = true
	case lineage.Removed:
		m.unlisted = true
		m.bar(disk.Removed)
	case lineage.Doubt, lineage.DoubtAloud:
		if m.doubtedUntil = m.now.Add(diskMemory); step == lineage.DoubtAloud && m.lead != nil {
			m.leaveSeat()
		}
	case lineage.Superseded:
		m.leaveSeat()
		m.bar(disk.Superseded)
	}
}

// standAside stops this server from serving until it has caught up with a better log. The next group can then be founded on that.
func (m *Member) standAside() {
	if m.outranked = true; !m.joining() {
		m.leaveSeat()
	}
}

// joining reports whether its seat is in another server's group, whose log has yet to come.
func (m *Member) joining() bool {
	return m.seat != nil && m.seat.group != m.ownSummary().Group && m.founding == nil
}

func (m *Member) onSeek(from int, msg lineage.Seek) {
	if len(m.addresses()[from]) == 0 {
		m.met[from] = msg.Address
	}
	w := m.hear(from, false, &msg.Disk, nil)
	if m.ownSummary().Foreign(msg.Disk.Cluster) {
		w.ForgetSeek()
		if m.actOn(w); m.leading() {
			m.welcome(from) // It learns of the conflict from that.
		} else if own := m.ownSummary(); m.Ready() && msg.Disk.IsNamed(own.History.Supersedes...) && !own.IsNamed(msg.Disk.History.Supersedes...) {
			m.sendSeek(from) // It may not reach the leader.
		}
		return
	}
	if !m.heard.LeadsElsewhere(m.now, from) { // Otherwise neither finds the other there for a founding.
		w.KeepSeek(msg)
	}
	m.hearWitnessed(&msg)
	m.actOn(w)
	switch s := m.seat; {
	case m.leading():
		if !m.pass(s.loggedElsewhere(&msg)) {
			return // Joining would replace what may be the only record of that epoch.
		}
		_, listed := s.memberList[from]
		if listed && msg.Group == s.group && serverOf(msg.Seat) == from {
			m.lead.applicants[from] = msg.Seat
		} else {
			m.welcome(from)
		}
	case s != nil && msg.Seat == s.leader && msg.Resigned == s.term:
		m.Lost(from)
	}
}

func (m *Member) onWelcome(from int, msg welcome) {
	m.onCall(m.hear(from, false, &msg.Disk, &msg), &msg)
}

func (m *Member) onCall(w *lineage.Word, call *welcome) {
	log := m.ownSummary() // It tells more of its founding than a call does.
	if log.Log.Empty() {
		log = &w.Disk
	}
	m.forgetRehearsals(w.Disk.Group, log)
	m.actOn(w)
	switch {
	case m.ownSummary().Foreign(w.Disk.Cluster):
		m.heard.Of(w.Server, false).ForgetSeek()
	case m.stored.Barred == disk.Superseded:
	case !m.hasLeader():
		m.met[w.Server] = call.Address
	case w.Disk.Group != m.seat.group:
		m.met[w.Server] = cmp.Or(call.Address, m.met[w.Server])
	}
}
