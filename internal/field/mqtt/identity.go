package mqtt

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"halden.example/bracket/internal/field/feed"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/source"
)

const (
	// After so many spoilt roll calls in a row, a broker has none for rollCallRest. It may allow a user only one connection.
	spoiltRollCalls = 2
	rollCallRest    = time.Hour
	// One that has only refused its spare connection is called again after recallAfter.
	recallAfter = 2 * time.Minute
)

// identity is what is known of which broker a name leads to.
type identity struct {
	feed.Identity
	// peer is the address that it last reached.
	peer string
	// It may not subscribe to the filters in held until its roll call is over. The last was calledIn, during the session calledOn.
	held     map[string]bool
	calledOn *session
	calledIn *rollCall
	spoilt   int
	spoiltAt clock.Time
	// recallAt is Never unless it has failed to answer.
	recallAt clock.Time
}

// route is equal only for brokers that must be one. With TLS, one address can serve a different broker for each name.
func (b *broker) route() string {
	if b.Plain && b.peer != "" {
		return b.peer
	}
	return source.PlainAddress(b.Address)
}

func (b *broker) identify(name string, answered bool) {
	if b.Identity = (feed.Identity{Name: name, Host: strings.TrimRight(b.peer, "0123456789"), Answered: answered}); b.config.Identified != nil {
		b.config.Identified(b.Broker, b.Identity)
	}
}

func (b *broker) reach(peer string) {
	if peer = source.PlainAddress(strings.Replace(peer, "[::1]", "127.0.0.1", 1)); peer == b.peer {
		return
	}
	b.peer = peer
	name, answered := b.route(), false
	for _, other := range b.client.brokers {
		if other != b && other.peer == peer && other.route() == b.route() {
			name, answered = other.Name, other.Answered
		}
	}
	b.identify(name, answered)
}

// namesakes are brokers at one IP address that have a topic in common, so that a sum might count its value twice.
type namesakes struct {
	host    string
	brokers []*broker
	call    *rollCall
}

// findNamesakes starts the roll calls that are due.
func (c *Client) findNamesakes(now clock.Time) {
	var hosts []string
	byHost := map[string][]*broker{}
	for _, b := range c.brokers {
		host := b.Host
		if host == "" || b.session == nil || !b.session.accepted || b.spoilt >= spoiltRollCalls && now.Sub(b.spoiltAt) < rollCallRest {
			continue
		} else if byHost[host] = append(byHost[host], b); len(byHost[host]) == 2 {
			hosts = append(hosts, host)
		}
	}
	for _, host := range hosts {
		brokers, common := withCommonTopics(byHost[host])
		if !slices.ContainsFunc(brokers, func(b *broker) bool { return b.calledOn != b.session || b.calledIn != brokers[0].calledIn }) {
			continue
		}
		for _, b := range brokers {
			if b.calledOn != b.session || !slices.ContainsFunc(brokers, func(other *broker) bool { return other.calledOn != other.session }) {
				b.held = common
			}
		}
		if !slices.ContainsFunc(c.namesakes, func(n namesakes) bool { return n.host == host }) {
			c.namesakes = append(c.namesakes, namesakes{host, brokers, newRollCall(brokers)})
		}
	}
}

func withCommonTopics(brokers []*broker) (_ []*broker, common map[string]bool) {
	routes, common := map[string]string{}, map[string]bool{}
	for _, b := range brokers {
		own := b.route()
		for filter, s := range b.subscriptions {
			if s.allState(source.OwnBroker) {
				continue
			} else if routes[filter] = cmp.Or(routes[filter], own); routes[filter] != own {
				common[filter] = true
			}
		}
	}
	return slices.DeleteFunc(brokers, func(b *broker) bool {
		for filter := range common {
			if s := b.subscriptions[filter]; s != nil && !s.allState(source.OwnBroker) {
				return false
			}
		}
		return true
	}), common
}

func (c *Client) callRolls(now clock.Time) (next clock.Time) {
	for _, b := range c.brokers {
		if now >= b.recallAt {
			b.recallAt, b.calledOn, c.rearranged = clock.Never, nil, true
		}
	}
	before := len(c.namesakes)
	if c.namesakes = slices.DeleteFunc(c.namesakes, func(n namesakes) bool { return n.tick(now) }); c.rearranged || len(c.namesakes) < before {
		for _, b := range c.brokers {
			b.held = nil
		}
		c.rearranged = false
		c.findNamesakes(now)
	}
	if len(c.namesakes) == 0 {
		return clock.Never
	}
	return now.Add(feed.LookEvery)
}

func (n namesakes) tick(now clock.Time) (isOver bool) {
	isSpoilt := n.call.isSpoilt()
	if !isSpoilt && !n.call.tick(now) {
		return false
	}
	for _, m := range n.call.members {
		if m.hangUp(); m.session != m.main {
			m.spoilt, m.spoiltAt = m.spoilt+1, now
		}
		switch {
		case isSpoilt && m.spoilt >= spoiltRollCalls:
			m.conclude(m.Name, now.Add(rollCallRest))
		case isSpoilt:
		case m.refused:
			m.conclude(m.group, now.Add(recallAfter))
		default:
			m.conclude(m.group, clock.Never)
		}
	}
	for i := 0; i < len(n.brokers) && !isSpoilt; i++ {
		b := n.brokers[i]
		b.calledOn, b.calledIn, b.spoilt = b.session, n.call, 0
	}
	return true
}

// conclude gives a verdict to all that share its route. Only one that has not answered is recalled.
func (m *member) conclude(name string, recallAt clock.Time) {
	for _, b := range m.client.brokers {
		if b.route() == m.route() {
			b.identify(name, recallAt == clock.Never)
		}
	}
	m.recallAt = recallAt
}
