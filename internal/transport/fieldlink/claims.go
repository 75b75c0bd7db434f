package fieldlink

import (
	"cmp"
	"context"

	"halden.example/bracket/internal/model/custody"
	"halden.example/bracket/internal/model/wire"
)

// Keeper hears the processes' claims of devices. Its methods are called as a Handler's are.
type Keeper interface {
	Hear(link uint64, c *custody.Claims, speaksFor func(station string) bool)
	Drop(link uint64)
}

// OnClaims must come before Serve.
func (h *Hub) OnClaims(k Keeper) { h.keeper = k }

func (h *Hub) takeClaims(number uint64, l *link, data []byte) error {
	c := new(custody.Claims)
	if err := readNotice(data, c); err != nil {
		return err
	}
	c.Claimant.Process = cmp.Or(l.rights.Process(), c.Claimant.Process)
	h.keeper.Hear(number, c, l.rights.SpeaksFor)
	return nil
}

// Grant answers a link's claims. Like Send, it never blocks.
func (h *Hub) Grant(number uint64, g *custody.Grants) {
	if value, ok := h.links.Load(number); ok {
		value.(*link).sendNotice(custodyNotice, g)
	}
}

// Claim has the links carry a holder's claims and their answers.
func (l *Links) Claim(holder *custody.Holder) *Links {
	l.showing.Lock()
	defer l.showing.Unlock()
	l.holder = holder
	for server := range l.streams {
		if s := l.streams[server].Load(); s != nil {
			l.openClaims(s)
		}
	}
	return l
}

func (l *Links) openClaims(s *stream) {
	if holder := l.holder; holder != nil {
		link := &custody.Link{
			Send: func(c *custody.Claims) { s.sendNotice(custodyNotice, c) },
			Deaf: s.levels.Highest < wire.Level3, Kept: s.levels.Lowest >= wire.Level3,
		}
		holder.Open(link)
		context.AfterFunc(s.ctx, func() { holder.Close(link) })
	}
}

func (l *Links) takeGrants(data []byte) error {
	g := new(custody.Grants)
	if err := readNotice(data, g); err != nil {
		return err
	}
	l.showing.Lock()
	defer l.showing.Unlock()
	if l.holder != nil {
		l.holder.Hear(g)
	}
	return nil
}
