package chaos

import (
	"cmp"
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/server/desk"
)

// As in the client library, a server is checked after checkEvery, and is silent if that gets no reply by silentAfter and three round trips.
const checkEvery, silentAfter = 10 * time.Millisecond, 30 * time.Millisecond

// health is what callers know of a server, best first.
type health uint8

const (
	ready health = iota
	unready
	silent
	down
)

// race is one query's tour of the servers. It keeps a request running on the healthiest to be had.
type race struct {
	*call
	first int
	// running holds the start of each server that has the query. refused says that it has replied without evidence.
	running []*life
	refused []bool
	// shed says that it had no room or time, and so is not asked again.
	shed []bool
	// best is the tightest refusal of that kind.
	best *api.Reply
	// interim is the last refusal that a server has sent while it went on trying.
	interim *api.Reply
}

// Ask sends a query as a client library does: to each server in turn, and to another if that one fails.
// It returns the number of the query's record.
func (w *World) Ask(request api.Request) uint64 {
	c := w.begin(Client{Name: request.Client}, request)
	if c.done {
		return c.number
	}
	r := &race{call: c, running: make([]*life, len(w.servers)), refused: make([]bool, len(w.servers)), shed: make([]bool, len(w.servers)), best: api.NoServerReply()}
	for range w.servers {
		if w.turn = (w.turn + 1) % len(w.servers); w.servers[w.turn].health == ready {
			break
		}
	}
	r.first, w.races = w.turn, append(w.races, r)
	w.after(c.deadline()-min(max(c.deadline()/25, 2*step), checkEvery), func() { w.finish(c, tightest(cmp.Or(r.interim, r.best), r.best)) })
	w.advance(r)
	return c.number
}

func (w *World) advance(r *race) {
	holder, choice := down, (*server)(nil)
	for offset := range w.servers {
		s := w.servers[(r.first+offset)%len(w.servers)]
		switch i := s.number - 1; {
		case s.life == nil || r.shed[i]:
		case r.running[i] == s.life:
			holder = min(holder, s.health)
		case s.health != ready && (r.refused[i] || r.best.Reason != api.NoServer): // One refusal is enough.
		case choice == nil || s.health < choice.health || s.health == choice.health && w.Centres.prefers(r.client.Name, s.number, choice.number):
			choice = s
		}
	}
	if r.done || choice == nil || choice.health >= holder {
		return
	}
	r.running[choice.number-1] = choice.life
	choice.life.ask(r.call, func(reply *api.Reply) { r.interim = reply }, func(reply *api.Reply) {
		i, shed := choice.number-1, desk.WasShed(reply)
		if !shed && reply.Reason != api.NoQuorum {
			w.finish(r.call, reply)
			return
		}
		r.running[i], r.refused[i], r.shed[i], r.best = nil, true, shed, tightest(reply, r.best)
		if !shed {
			choice.health = unready
		}
		w.advance(r)
	})
}

// checkHealth moves the queries in hand if a server's health has changed.
func (w *World) checkHealth() {
	due, changed := w.Now()%checkEvery == 0, false
	for _, s := range w.servers {
		was := s.health
		switch {
		case s.life == nil:
			s.health = down
		case !s.audible() && w.Now()-s.heardAt >= silentAfter+3*w.Centres.RoundTrip:
			s.health = silent
		case !s.audible() || !due:
		case s.life.Node.Answering(s.now()) && !s.life.draining:
			s.health = ready
		default:
			s.health = unready
		}
		changed = changed || s.health != was
	}
	if due {
		w.races = slices.DeleteFunc(w.races, func(r *race) bool { return r.done })
	}
	for i := 0; changed && i < len(w.races); i++ {
		w.advance(w.races[i])
	}
}

// tightest prefers the first of two that are as wide.
func tightest(a, b *api.Reply) *api.Reply {
	if b.High/2-b.Low/2 < a.High/2-a.Low/2 {
		return b
	}
	return a
}
