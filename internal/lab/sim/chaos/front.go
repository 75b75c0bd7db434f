package chaos

import (
	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/host"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
)

func (l *life) openFront() {
	w := l.world
	w.starts++
	config := host.FrontConfig{
		Start: w.starts, Send: l.sendDeal, Reply: nodeOutputs{l}.Reply, Fallback: nodeOutputs{l}.Fallback, Coordinators: 1, Wake: func(int) {},
		Cores: w.CPU.Cores, Lag: deskHost{l}.Lag,
		Resolve: func(catalog *query.Catalog, text string, skipOutOfService bool) {
			_, _ = catalog.Resolve(text, skipOutOfService)
		},
	}
	if !w.Quick {
		config.Witness = w.joinBases
	}
	l.front = l.host.OpenFront(config)
}

// sendDeal lets what a report or a reply rests on go with it.
func (l *life) sendDeal(to int, m *deal.Message) {
	w := l.world
	l.cpu.spend(perMessage)
	send(w, route{l.number, to}, m, func(got *deal.Message) {
		if b, found := w.reportBases[m.Report]; found {
			w.reportBases[got.Report] = b
		}
		if m.Reply != nil && w.bases[m.Reply.Reply] != nil {
			w.bases[got.Reply.Reply] = w.bases[m.Reply.Reply]
		}
		if peer := w.servers[to-1].life; peer != nil {
			peer.unread = append(peer.unread, func(now clock.Time) { peer.front.FromPeer(now, l.number, got) })
		}
	})
}

// joinBases gives a coordinator's reply those of all the reports that it joined.
func (w *World) joinBases(reply, repeats *api.Reply, reports []*deal.Report) {
	if repeats != nil {
		w.bases[reply] = w.bases[repeats]
		return
	}
	var joined []basis
	for _, report := range reports {
		b, found := w.reportBases[report]
		if report != nil && !found {
			w.breachf("unfounded: a report rests on no evidence")
		}
		joined = append(joined, b)
	}
	w.bases[reply] = joined
}
