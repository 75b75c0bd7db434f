package gateway

import (
	"maps"
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// News that no process is waiting for goes to one link in each tellEvery, once tellBurst of that has been used up.
// A server that is back has thousands to tell, and each message costs as much as a contact.
const tellEvery, tellBurst = time.Millisecond, 20 * time.Millisecond

func (g *Gateway) status(now clock.Time) *wire.Down {
	return &wire.Down{Generation: g.generation, Server: g.self, Serving: g.serving, Distant: g.distant, Gap: g.Gap(now), Sent: now}
}

func (g *Gateway) send(now clock.Time, l *link, d *wire.Down) {
	if l.greeted, l.servedIn = true, 0; d.Serving {
		l.servedIn = d.Generation
	}
	l.toldDistant = d.Distant
	g.tellQueue(now, l, d)
	d.Local, l.toldLocal = l.local && !l.toldLocal, l.local
	g.tellTerse(l, d)
	g.tellLostTime(l, d)
	commands := 0
	for i := range d.Orders {
		commands += len(d.Orders[i].Commands)
	}
	g.crowd.count(now, l, commands)
	g.out.ToField(l.number, d)
}

// SetState says whether frames can become stable here, and whether this server wants links.
// A spare link is not told that it does not, since a process that tries one pings it first.
func (g *Gateway) SetState(now clock.Time, accepting, serving bool) {
	if g.accepting = accepting; serving == g.serving {
		return
	}
	g.serving = serving
	for _, number := range slices.Sorted(maps.Keys(g.links)) {
		switch l := g.links[number]; {
		case !serving && l.used, serving && (l.used || len(g.store.Processes) == 0):
			g.send(now, l, g.status(now))
		case serving:
			g.untold = append(g.untold, l)
		}
	}
}

// SetDistant says whether the field would be served much more quickly by another server. Its links stay usable,
// since a process may reach no other.
func (g *Gateway) SetDistant(distant bool) {
	if distant == g.distant {
		return
	}
	g.distant = distant
	for _, number := range slices.Sorted(maps.Keys(g.links)) {
		if l := g.links[number]; l.used || !distant {
			g.untold = append(g.untold, l)
		}
	}
}

// SetCutOff says that no majority has answered just now, and so holds back the answers to pings. An isolated server's would draw a
// process to it, or keep one there, where the others could not call it. It sends none away yet, since a brief stall looks the same.
func (g *Gateway) SetCutOff(now clock.Time, cutOff bool) {
	g.cutOff = cutOff
	g.answerPings(now)
}

func (g *Gateway) answerPings(now clock.Time) {
	if g.cutOff && g.serving {
		return
	}
	for _, l := range g.pinged {
		answer := g.status(now)
		if l.pinged = false; g.store != nil {
			answer.Stations = g.store.StationsOf(l.process)
		}
		g.send(now, l, answer)
	}
	g.pinged = nil
}

func (g *Gateway) tell(now clock.Time) {
	for ; len(g.untold) > 0 && g.telling.Wait(now) == 0; g.untold = g.untold[1:] {
		if l := g.untold[0]; !l.closed && (!l.greeted || g.serving && (l.servedIn != g.generation || l.toldDistant != g.distant)) {
			g.send(now, l, g.status(now))
			g.telling.Spend(now, tellEvery, tellBurst)
		}
	}
}
