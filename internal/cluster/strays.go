package cluster

import (
	"slices"

	"halden.example/bracket/internal/cluster/lineage"
	"halden.example/bracket/internal/model/clock"
)

// ReceiveStray takes a message from a process that has a server's number, while Network sends to another.
// It gets no seat and no part in a founding. But it may lead, and say where it is, or have a better disk.
func (m *Member) ReceiveStray(now clock.Time, from int, msg []byte) {
	m.setClock(now)
	if len(msg) == 0 || from == m.config.Self || m.err != nil {
		return
	}
	w := m.heard.Of(from, true)
	if w.Until == 0 || m.now.Sub(w.Until) > diskMemory && !m.heard.LeadsElsewhere(m.now, from) {
		*w = lineage.Word{Server: from, Stray: true, Since: m.now}
	}
	w.Until = m.now
	if kind := messageKind(msg[0]); kind == kindWelcome {
		handle(from, msg[1:], m.onStrayWelcome)
	} else if kind == kindSeek {
		handle(from, msg[1:], m.onStraySeek)
	}
}

func (m *Member) onStrayWelcome(from int, msg welcome) {
	w, own := m.hear(from, true, &msg.Disk, &msg), m.ownSummary()
	w.UsesVote = msg.Listed && !own.Foreign(msg.Disk.Cluster) && !msg.Disk.IsOneOf(own)
	m.onCall(w, &msg)
}

func (m *Member) onStraySeek(from int, msg lineage.Seek) {
	w := m.hear(from, true, &msg.Disk, nil)
	w.KeepSeek(msg)
	w.UsesVote = w.UsesVote && !m.ownSummary().History.Has(msg.Disk.History.Last())
	m.actOn(w)
}

// hasSoundCopy reports whether a stray's disk could stand for this server's in a founding. The leader then moves Holds past it.
func (m *Member) hasSoundCopy(server int) bool {
	return slices.Contains(m.heard.All(m.isSoundCopy), server)
}

func (m *Member) anySoundCopy() bool { return m.heard.First(m.isSoundCopy) != 0 }

func (m *Member) isSoundCopy(w *lineage.Word) bool {
	s, copied := m.seat, &w.Seek.Disk
	return w.Lasts() && copied.Group == s.group && copied.Log.Index <= s.applied && s.memberList.Sound(w.Server, copied)
}
