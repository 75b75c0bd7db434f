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

// After so many spoilt roll calls in a row, a broker has none for rollCallRest. It may allow a user only one connection.
const (
	spoiltRollCalls = 2
	rollCallRest    = time.Hour
)

// identity is what is known of which broker a name leads to.
type identity struct {
	// peer is the address that it last reached. name is equal for all that are known to be one broker.
	peer, name string
	// It may not subscribe to the filters in held until its roll call is over. The last was calledIn, during the session calledOn.
	held     map[string]bool
	calledOn *session
	calledIn *rollCall
	spoilt   int
	spoiltAt clock.Time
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
	b.peer = peer
	name := b.route()
	for _, other := range b.client.brokers {
		if other != b && other.peer == peer && other.route() == b.route() {
			name = other.name
		}
	}
	b.identify(name)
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
		host := strings.TrimRight(b.peer, "0123456789")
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

func (c *Client) callRolls(now clock.Time) (next clock.Time) {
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
		for _, b := range m.client.brokers {
			if !isSpoilt && b.route() == m.route() {
				b.identify(m.group)
			}
		}
	}
	for i := 0; i < len(n.brokers) && !isSpoilt; i++ {
		b := n.brokers[i]
		b.calledOn, b.calledIn, b.spoilt = b.session, n.call, 0
	}
	return true
}
