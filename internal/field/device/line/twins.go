package line

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"

	"halden.example/bracket/internal/model/inventory/source"
)

// twins finds sensors that read one origin, also under two names, such as a host's name and its address, or a namespace's
// number and its URI. Only a station's process can tell, and it cannot tell which is meant, so both are unknown.
type twins struct {
	mu       sync.Mutex
	byRow    map[row]*claim
	byOrigin map[source.Origin][]*claim
}

// row is a sensor, and the first of the origins that its source names.
type row struct {
	sensor  string
	first   source.Origin
	origins int
}

// claim is what a sensor's latest value came from. Servers may go on using that value, so the claim outlasts failed reads,
// and passes from reader to reader for as long as the row stands. It is guarded by the lock of twins.
type claim struct {
	row
	written []source.Origin
	// reached is written as the network and the device resolved it. It is nil before the first value.
	reached []source.Origin
	readers int
}

// hold returns a claim for each sensor of a new reader.
func (t *twins) hold(request *source.Request) []*claim {
	t.mu.Lock()
	defer t.mu.Unlock()
	claims := make([]*claim, len(request.Sources))
	for i, s := range request.Sources {
		written := source.Origins(s)
		key := row{request.IDs[i], written[0], len(written)}
		if t.byRow[key] == nil {
			t.byRow[key] = &claim{row: key, written: written}
		}
		claims[i] = t.byRow[key]
		claims[i].readers++
	}
	return claims
}

// judge takes the readings of one request, and the address that they came from.
func (t *twins) judge(claims []*claim, peer string, readings []Reading) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i, r := range readings {
		if c := claims[i]; r.Err == nil && c.readers > 0 && (c.reached == nil || c.reached[0].Device != peer || c.reached[0].Node != r.Node) {
			t.drop(c)
			t.place(c, peer, r.Node)
		}
	}
	for i, c := range claims {
		for _, at := range c.reached {
			for _, other := range t.byOrigin[at] {
				if other.sensor != c.sensor && readings[i].Err == nil {
					readings[i] = Unknown(fmt.Errorf("sensor %q reads it too, as %v; check both sources", other.sensor, other.first))
				}
			}
		}
	}
}

func (t *twins) place(c *claim, peer, node string) {
	for _, at := range c.written {
		at.Device, at.Path, at.Node = peer, "", node
		c.reached, t.byOrigin[at] = append(c.reached, at), append(t.byOrigin[at], c)
	}
}

// followMove is for a name that leads to a new address. A value that was read on demand under another name
// stands until it is next needed, so its claim must move too if that name has.
func (n *Network) followMove(ctx context.Context, from string, to *net.TCPAddr) {
	for name, claims := range n.twins.at(from) {
		host, _, _ := net.SplitHostPort(name)
		ips, err := n.Dialer.LookUp(ctx, host)
		if err != nil || slices.ContainsFunc(ips, func(ip netip.Addr) bool { return to.IP.Equal(ip.AsSlice()) }) {
			n.twins.move(claims, from, to.String())
		}
	}
}

// at returns the claims on a peer, by the name that led there.
func (t *twins) at(peer string) map[string][]*claim {
	t.mu.Lock()
	defer t.mu.Unlock()
	byName := map[string][]*claim{}
	for origin, claims := range t.byOrigin {
		for _, c := range claims {
			if name := c.first.Device; origin.Device == peer {
				byName[name] = append(byName[name], c)
			}
		}
	}
	return byName
}

func (t *twins) move(claims []*claim, from, to string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range claims {
		if c.reached != nil && c.reached[0].Device == from {
			node := c.reached[0].Node
			t.drop(c)
			t.place(c, to, node)
		}
	}
}

func (t *twins) release(claims []*claim) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range claims {
		if c.readers--; c.readers == 0 {
			t.drop(c)
			delete(t.byRow, c.row)
		}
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
