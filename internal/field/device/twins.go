package device

import (
	"fmt"
	"slices"
	"sync"

	"halden.example/bracket/internal/inventory/source"
)

// twins finds sensors that read one origin under two names, such as a host's name and its address, or a namespace's
// number and its URI. Only a station can tell, and it cannot tell which is meant, so both are unknown.
// Sources that are spelt alike are for the inventory to judge, which lets two stations share one.
type twins struct {
	mu       sync.Mutex
	byOrigin map[source.Origin][]*claim
}

// claim is what a sensor's latest value came from. It is guarded by the lock of twins.
type claim struct {
	sensor  string
	written []source.Origin
	// reached is written as the network and the device resolved it. It is nil while the sensor has no value.
	reached []source.Origin
}

func claimsOf(request *source.Request) []claim {
	claims := make([]claim, len(request.Sources))
	for i, s := range request.Sources {
		claims[i] = claim{sensor: request.IDs[i], written: source.Origins(s)}
	}
	return claims
}

// judge takes the readings of one request, and the address that they came from.
func (t *twins) judge(claims []claim, peer string, readings []Reading) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i, r := range readings {
		c := &claims[i]
		if r.Err == nil && c.reached != nil && c.reached[0].Device == peer && c.reached[0].Node == r.node {
			continue
		}
		if t.drop(c); r.Err == nil {
			for _, at := range c.written {
				at.Device, at.Path, at.Node = peer, "", r.node
				c.reached, t.byOrigin[at] = append(c.reached, at), append(t.byOrigin[at], c)
			}
		}
	}
	for i, c := range claims {
		for _, at := range c.reached {
			for _, other := range t.byOrigin[at] {
				if mine, its := c.written[0], other.written[0]; other.sensor != c.sensor && (mine.Device != its.Device || mine.Path != its.Path || mine.Node != its.Node) {
					readings[i] = unknown(fmt.Errorf("sensor %q reads it too, as %v; check both sources", other.sensor, its))
				}
			}
		}
	}
}

func (t *twins) forget(claims []claim) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := range claims {
		t.drop(&claims[i])
	}
}

func (t *twins) drop(c *claim) {
	for _, at := range c.reached {
		if t.byOrigin[at] = slices.DeleteFunc(t.byOrigin[at], func(other *claim) bool { return other == c }); len(t.byOrigin[at]) == 0 {
			delete(t.byOrigin, at)
		}
	}
	c.reached = nil
}
