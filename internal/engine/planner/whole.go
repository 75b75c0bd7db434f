package planner

import (
	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/stills"
	"halden.example/bracket/internal/engine/waiting"
	"halden.example/bracket/internal/model/clock"
)

// whole is where the replies go of a query that lies within this partition. It is planned like any other.
type whole struct {
	inHand       map[deal.Round]*whole
	name         deal.Round
	asked, until clock.Time
	send         func(*deal.Message)
	gone         chan struct{}
}

func (p *Planner) askWhole(now clock.Time, m Letter) {
	if _, repeated := p.wholes[m.Round]; repeated {
		return
	}
	ask, floor := m.ask(now, m.Ask.Request, m.Ask.Caller, m.Ask.Left, m.Ask.Overtime), clock.Never
	gone := make(chan struct{})
	w := &whole{inHand: p.wholes, name: m.Round, asked: m.Arrived, until: now.Add(ask.Left + ask.Overtime), send: m.Answer, gone: gone}
	if ask.replies, ask.Gone = w, gone; ask.Request.SampledAfter != "" {
		floor = min(m.Arrived, clock.NoLater(m.Arrived, -m.Ask.Floor))
	}
	p.takeStill(m.Arrived, m.Ask.Aged)
	ask.Recurs, ask.Gathers = m.Ask.Aged.Recurs, stills.Stage(m.Ask.Aged.Stage) == stills.AtStill
	p.wholes[m.Round] = w
	p.Ask(now, 0, ask, floor)
}

// close says that its caller has gone.
func (w *whole) close() {
	if !waiting.Gone(w.gone).Closed() {
		close(w.gone)
	}
}

func (p *Planner) missing(m *deal.Message) *deal.Roll {
	roll := new(deal.Roll)
	for _, number := range m.Roll.Numbers {
		if _, inHand := p.wholes[deal.Round{Coordinator: m.Round.Coordinator, Number: number}]; !inHand {
			roll.Numbers = append(roll.Numbers, number)
		}
	}
	return roll
}

// forget lets go of a waiter that has no question. If it came in a letter, its sensors may be in other partitions by now.
func (p *Planner) forget(w *waiter) {
	if w.dealt != nil {
		p.void(w)
		return
	}
	if w.inLetter {
		w.replies.Reply(0, nil, clock.Never)
	}
	p.pending--
}

func (w *whole) Reply(_ uint64, r *api.Reply, instant clock.Time) {
	delete(w.inHand, w.name)
	w.send(&deal.Message{Reply: &deal.Reply{Reply: r, Instant: instant, Asked: w.asked, Final: true}})
}

func (w *whole) Fallback(_ uint64, r *api.Reply, instant clock.Time) {
	w.send(&deal.Message{Reply: &deal.Reply{Reply: r, Instant: instant, Asked: w.asked}})
}

// Vantage has what the planner knew at its last tick. The node fills in the rest.
func (p *Planner) Vantage() *deal.Vantage {
	confirmed := clock.Instant{At: p.confirmed.At, Hidden: p.likelyHidden()}
	return &deal.Vantage{Confirmed: confirmed, Since: p.steadySince, InTouch: p.inTouch, CutOff: p.cutOff}
}
