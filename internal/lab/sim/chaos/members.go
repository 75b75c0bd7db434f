package chaos

import (
	"slices"
	"time"

	"halden.example/bracket/internal/cluster"
)

// change is an operator's wish to add or remove a server. Those are carried out one at a time.
type change struct {
	server *server
	add    bool
}

// Members lists the servers that belong to the cluster, and are not about to be removed.
func (w *World) Members() (numbers []int) {
	for _, s := range w.servers {
		if s.member {
			numbers = append(numbers, s.number)
		}
	}
	return numbers
}

func (w *World) changeServers(c change) {
	if w.changes = append(w.changes, c); len(w.changes) == 1 {
		w.beginChange()
	}
}

func (w *World) beginChange() {
	if c := w.changes[0]; c.add {
		c.server.revive()
	} else {
		c.server.member = false
	}
	w.pursueChange()
}

// pursueChange asks Raft's leader again and again, until that has applied the change.
func (w *World) pursueChange() {
	const askEvery = 200 * time.Millisecond
	c, leader := w.changes[0], w.raftLeader()
	if leader == nil {
		w.after(askEvery, w.pursueChange)
		return
	}
	member, number := leader.life.member, c.server.number
	votes := slices.ContainsFunc(member.Applied().Servers, func(s cluster.Seated) bool { return s.Server == number && s.Votes })
	if votes != c.add {
		if c.add {
			member.AddServer(number, "", func(error) {})
		} else {
			member.RemoveServer(number, func(error) {})
		}
		w.after(askEvery, w.pursueChange)
		return
	}
	w.tracef("server %d votes: %t", number, votes)
	if c.server.member = c.add; !c.add {
		w.after(w.upTo(2*time.Second), c.server.kill)
	}
	if w.changes = w.changes[1:]; len(w.changes) > 0 {
		w.beginChange()
	}
}

// raftLeader is the running server that leads the highest epoch, or nil.
func (w *World) raftLeader() (leader *server) {
	epoch := uint64(0)
	for _, s := range w.servers {
		if !s.running() {
			continue
		}
		if status := s.life.member.Status(); status.Leader == s.number && status.Epoch > epoch {
			leader, epoch = s, status.Epoch
		}
	}
	return leader
}
