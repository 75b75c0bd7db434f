package mqtt

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/field/feed"
	"halden.example/bracket/internal/inventory/source"
)

// After so many spoilt roll calls in a row, a broker has none for rollCallRest. It may allow a user only one connection.
const (
	spoiltRollCalls = 2
	rollCallRest    = time.Hour
)

// Brokers at different IP addresses are seldom one, so they wait only so long for each other's answers.
const longestFarHold = 3 * time.Second

// identity is what is known of which broker a name leads to.
type identity struct {
	// peer is the address that it last reached. name is equal for all that are known to be one broker.
	peer, name string
	// It may not subscribe to the filters in held until its roll call is over, or heldUntil. The last was calledIn, during the session calledOn.
	held      map[string]bool
	heldUntil clock.Time
	calledOn  *session
	calledIn  *rollCall
	spoilt    int
	spoiltAt  clock.Time
	// apart has the peer of each name at another IP address that has proven to be another broker. Otherwise each reconnection would call them all.
	apart map[string]string
}

// route is equal only for brokers that must be one. With TLS, one address can serve a different broker for each name.
func (b *broker) route() string {
	if b.Plain && b.peer != "" {
		return b.peer
	}
	return source.PlainAddress(b.Address)
}

func (b *broker) identify(name string) {
	if b.name = name; b.config.Identified != nil {
		b.config.Identified(b.Broker, b.name)
	}
}

func (b *broker) reach(peer string) {
	if peer = source.PlainAddress(strings.Replace(peer, "[::1]", "127.0.0.1", 1)); peer == b.peer {
		return
	}
	b.peer, b.apart = peer, map[string]string{}
	name := b.route()
	for _, other := range b.client.brokers {
		if other != b && other.peer == peer && other.route() == b.route() {
			name = other.name
		}
	}
	b.identify(name)
}

func (b *broker) host() string { return strings.TrimRight(b.peer, "0123456789") }

func (b *broker) isApartFrom(other *broker) bool {
	return b.apart[other.Address] == other.peer && other.apart[b.Address] == b.peer
}

// namesakes are brokers that have a topic in common, so that a sum might count its value twice.
type namesakes struct {
	brokers []*broker
	call    *rollCall
}

// findNamesakes returns those whose roll call is due.
func (c *Client) findNamesakes(now clock.Time) (brokers []*broker, common map[string]bool) {
	all, common := withCommonTopics(slices.DeleteFunc(slices.Clone(c.brokers), func(b *broker) bool {
		return b.peer == "" || b.session == nil || !b.session.accepted || b.spoilt >= spoiltRollCalls && now.Sub(b.spoiltAt) < rollCallRest
	}))
	for _, b := range all {
		if slices.ContainsFunc(all, func(other *broker) bool { return !b.isApartFrom(other) && b.route() != other.route() }) {
			brokers = append(brokers, b)
		}
	}
	if !slices.ContainsFunc(brokers, func(b *broker) bool { return b.isUncalled() || b.calledIn != brokers[0].calledIn }) {
		return nil, nil
	}
	return brokers, common
}

func (b *broker) isUncalled() bool { return b.calledOn != b.session }

// hold keeps the common topics from the new connections among those that are due, or from all if none is new.
func (b *broker) hold(now clock.Time, due []*broker, common map[string]bool) {
	switch {
	case !slices.Contains(due, b), !b.isUncalled() && slices.ContainsFunc(due, (*broker).isUncalled):
		common = nil
	case slices.ContainsFunc(due, func(other *broker) bool { return other.host() == b.host() && other.route() != b.route() }):
		b.heldUntil = clock.Never
	case b.held == nil || b.heldUntil == clock.Never:
		b.heldUntil = now.Add(longestFarHold)
	}
	b.held = common
}

func withCommonTopics(brokers []*broker) (_ []*broker, common map[string]bool) {
	routes, common := map[string]string{}, map[string]bool{}
	for _, b := range brokers {
		own := b.route()
		for filter := range b.subscriptions {
			if routes[filter] = cmp.Or(routes[filter], own); routes[filter] != own {
				common[filter] = true
			}
		}
	}
	return slices.DeleteFunc(brokers, func(b *broker) bool {
		for filter := range common {
			if b.subscriptions[filter] != nil {
				return false
			}
		}
		return true
	}), common
}

func (c *Client) callRoll(now clock.Time) (next clock.Time) {
	if c.namesakes != nil && c.namesakes.tick(now) {
		c.namesakes, c.rearranged = nil, true
	}
	if c.rearranged {
		due, common := c.findNamesakes(now)
		for _, b := range c.brokers {
			b.hold(now, due, common)
		}
		if c.rearranged = false; due != nil && c.namesakes == nil {
			c.namesakes = &namesakes{due, newRollCall(due)}
		}
	}
	if c.namesakes == nil {
		return clock.Never
	}
	return now.Add(feed.LookEvery)
}

func (n *namesakes) tick(now clock.Time) (isOver bool) {
	isSpoilt := n.call.isSpoilt()
	if !isSpoilt && !n.call.tick(now) {
		return false
	}
	for _, m := range n.call.members {
		if m.hangUp(); m.session != m.main {
			m.spoilt, m.spoiltAt = m.spoilt+1, now
		}
		for _, b := range m.client.brokers {
			if !isSpoilt && b.route() == m.route() {
				b.identify(m.group)
			}
		}
	}
	for i := 0; i < len(n.brokers) && !isSpoilt; i++ {
		b := n.brokers[i]
		b.calledOn, b.calledIn, b.spoilt = b.session, n.call, 0
		for _, other := range n.brokers {
			if other.name != b.name && other.host() != b.host() {
				b.apart[other.Address] = other.peer
			} else {
				delete(b.apart, other.Address)
			}
		}
	}
	return true
}
