package cluster

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/model/clock"
)

// bulkLink carries a leader's bulk messages in order, as a connection does, and loses those that find its queue full.
type bulkLink struct {
	*host
	bytesPerSecond, carried, queued int
	freeAt                          clock.Time
	lose                            func() bool
}

func (l *bulkLink) Send(to int, msg []byte, bulk bool) {
	w := l.w
	if !bulk {
		l.host.Send(to, msg, false)
		return
	}
	if l.queued > 2*partsInFlight*disk.PartBytes || l.lose() {
		return
	}
	l.carried, l.queued = l.carried+len(msg), l.queued+len(msg)
	l.freeAt = max(l.freeAt, w.now).Add(time.Duration(len(msg)) * time.Second / time.Duration(l.bytesPerSecond))
	w.after(l.freeAt.Sub(w.now), func() {
		receiver := w.hosts[to-1]
		l.queued -= len(msg)
		receiver.do(func() { receiver.member.Receive(w.now, l.server, msg) })
	})
}

func TestLargeSnapshotCrossesAnyLinkAboutOnce(t *testing.T) {
	const size = 3 * partsInFlight * disk.PartBytes
	for name, c := range map[string]struct{ bytesPerSecond, lostMessage, most int }{
		"quick":        {1 << 30, 0, size + disk.PartBytes},
		"thin":         {1 << 20, 0, size + disk.PartBytes},
		"very thin":    {100 << 10, 0, size + disk.PartBytes},
		"with a break": {1 << 20, 20, size + (partsInFlight+1)*disk.PartBytes},
	} {
		w := settledWorld(t, 1, 3)
		w.quiet, w.kept, w.keptByAll = true, nil, nil
		w.run(100 * ms)
		leader, restarted := w.leader(), w.follower()
		for id := range uint64(size / 8) {
			leader.state = append(leader.state, 1<<40+id)
		}
		messages := 0
		link := &bulkLink{host: leader, bytesPerSecond: c.bytesPerSecond, lose: func() bool { messages++; return messages == c.lostMessage }}
		leader.member.config.Network = link
		restarted.kill()
		restarted.start()
		w.settle(time.Duration(c.most/c.bytesPerSecond+5) * time.Second)
		if link.carried > c.most || !slices.Equal(restarted.state, leader.state) {
			t.Errorf("%s: %d bytes were sent for %d, and %d arrived", name, link.carried, size, 8*len(restarted.state))
		}
	}
}
