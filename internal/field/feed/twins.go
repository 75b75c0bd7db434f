package feed

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"halden.example/bracket/internal/model/inventory/source"
)

// Identity is what is known of which broker a name leads to.
type Identity struct {
	// Name is equal for all that are known to be one broker, and Host for all at one IP address.
	Name, Host string
	// Answered says that a roll call has shown which others at that address it is. Until then it may be any.
	Answered bool
}

// twins has the channels that read each value at a broker, whatever options they read it with, and whichever broker of a host it is.
type twins struct {
	places map[string]*place
	// brokers is by the address in a source.
	brokers map[string]Identity
}

func newTwins() twins { return twins{map[string]*place{}, map[string]Identity{}} }

// Identified must come before any value from that broker.
func (s *Sampler) Identified(broker source.Broker, as Identity) {
	name := source.PlainAddress(broker.Address)
	if s.twins.brokers[name] == as {
		return
	}
	s.twins.brokers[name] = as
	for _, own := range s.stations {
		for _, c := range own.channels {
			if c != nil && c.place != nil && source.PlainAddress(c.source.(source.Published).Via().Address) == name {
				s.twins.leave(c)
				s.twins.join(c)
			}
		}
	}
}

type place struct {
	name     string
	channels []*channel
}

func (all twins) join(c *channel) {
	published, ok := c.source.(source.Published)
	if !ok {
		return
	}
	broker := source.PlainAddress(published.Via().Address)
	c.broker = cmp.Or(all.brokers[broker], Identity{Name: broker, Host: broker})
	name := strings.TrimSuffix(published.Place(), broker) + c.broker.Host
	if all.places[name] == nil {
		all.places[name] = &place{name: name}
	}
	c.place = all.places[name]
	c.place.channels = append(c.place.channels, c)
}

func (all twins) leave(c *channel) {
	if p := c.place; p != nil {
		if p.channels = slices.DeleteFunc(p.channels, func(other *channel) bool { return other == c }); len(p.channels) == 0 {
			delete(all.places, p.name)
		}
	}
}

// twinCause is empty unless another sensor may read the same value, which a sum would count twice.
func (c *channel) twinCause() string {
	others := c.point.channels
	if c.place != nil {
		others = c.place.channels
	} else if _, isKey := c.source.(source.Key); !isKey || c.states(source.SharedKey) {
		return ""
	}
	for _, other := range others {
		switch {
		case other.id == c.id || other.resting:
		case c.place == nil:
			return fmt.Sprintf("sensor %q reads its key too; give each its own, or assume shared_key", other.id)
		case other.broker.Name == c.broker.Name:
			return fmt.Sprintf("sensor %q reads it too; check both sources", other.id)
		case c.broker.Answered && other.broker.Answered, c.states(source.OwnBroker), other.states(source.OwnBroker):
		case other.point.exists:
			return fmt.Sprintf("sensor %q may read it too, at the same IP address; let each broker take a second connection, or assume own_broker", other.id)
		}
	}
	return ""
}
