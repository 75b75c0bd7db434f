package feed

import (
	"fmt"
	"slices"

	"halden.example/bracket/internal/inventory/source"
)

// twins has the channels that read each value at a broker, whatever options they read it with.
// Stations may share a key, since a program can mean it for each of them.
type twins map[string]*place

type place struct {
	name     string
	channels []*channel
}

func (all twins) join(c *channel) {
	published, ok := c.source.(source.Published)
	if !ok {
		return
	}
	name := published.Place()
	if all[name] == nil {
		all[name] = &place{name: name}
	}
	c.place = all[name]
	c.place.channels = append(c.place.channels, c)
}

func (all twins) leave(c *channel) {
	if p := c.place; p != nil {
		if p.channels = slices.DeleteFunc(p.channels, func(other *channel) bool { return other == c }); len(p.channels) == 0 {
			delete(all, p.name)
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
