package cluster

import (
	"fmt"
	"maps"
	"slices"

	"halden.example/bracket/internal/clock"
)

// stray is when a second process with some server's number has been heard, with no long gap.
type stray struct{ since, heardAt clock.Time }

// ReceiveStray takes a message from a process that has a server's number, while Network sends to another.
// It gets no seat and no part in a founding. But it may lead, and say where it is, or have a better disk.
func (m *Member) ReceiveStray(now clock.Time, from int, msg []byte) {
	m.setClock(now)
	if len(msg) == 0 || from == m.config.Self || m.err != nil {
		return
	}
	last, known := m.strays[from]
	if !known || m.now.Sub(last.heardAt) > diskMemory {
		last.since = m.now
	}
	m.strays[from] = stray{last.since, m.now}
	if kind := messageKind(msg[0]); kind == kindWelcome {
		handle(from, msg[1:], m.onWelcome)
	} else if kind == kindSeek {
		handle(from, msg[1:], m.onStraySeek)
	}
}

func (m *Member) onStraySeek(from int, msg seek) {
	if m.foreign(msg.Disk.Cluster) {
		m.heed(from, &msg.Disk, false)
	} else if m.noteClaim(from, &msg.Disk); msg.Disk.Voter && msg.Disk.outranks(m.ownSummary()) {
		m.hearRival(from, &msg.Disk, false)
	}
}

// twins tells an operator of a second process that has outlasted any restart, or returns "".
func (m *Member) twins() string {
	for _, server := range slices.Sorted(maps.Keys(m.strays)) {
		if s := m.strays[server]; m.now.Sub(s.heardAt) < diskMemory && s.heardAt.Sub(s.since) > waitForMissing {
			return fmt.Sprintf("two processes run as server %d, and server %d talks only to the one at the address that it shows. "+
				"Stop the other, or give it its own --id, or move the server to it with `bracket member replace`", server, m.config.Self)
		}
	}
	return ""
}
