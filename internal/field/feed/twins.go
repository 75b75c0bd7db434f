package feed

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"halden.example/bracket/internal/model/inventory/source"
)

// twins has the channels that read each value at a broker, whatever options they read it with.
// Stations may share a key, since a program can mean it for each of them.
type twins struct {
	places map[string]*place
	// peers has the address that each broker's name last led to.
	peers map[string]string
}

func newTwins() twins { return twins{map[string]*place{}, map[string]string{}} }

// Identified gives a broker the address by which all its names are known. It must come before any value from there.
func (s *Sampler) Identified(broker source.Broker, as string) {
	name := source.PlainAddress(broker.Address)
	if cmp.Or(s.twins.peers[name], name) == as {
		return
	}
	s.twins.peers[name] = as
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
	name := strings.TrimSuffix(published.Place(), broker) + cmp.Or(all.peers[broker], broker)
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

// twinCause is empty unless another sensor reads the same value at a broker, which a sum would count twice.
func (c *channel) twinCause() string {
	if c.place != nil {
		for _, other := range c.place.channels {
			if other.id != c.id && !other.resting {
				return fmt.Sprintf("sensor %q reads it too; check both sources", other.id)
			}
		}
	}
	return ""
}
