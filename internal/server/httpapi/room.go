package httpapi

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/transport/socket"
)

const (
	// maxConnections keeps clients from taking the descriptors and memory that peers and stations need.
	maxConnections = 16_000
	// A connection that has not been needed for spareAfter is spare.
	spareAfter = time.Second
	// searchEvery keeps a flood's refusals cheap.
	searchEvery = 100 * time.Millisecond
)

// party is whose a connection is: the token of its first good request, and until then a stranger's at an address.
// A token that is revoked and added again has another secret, and so is not charged for the connections of the old one.
type party struct {
	token, address string
	secret         registry.Hash
}

// connections always has room for a new one, and makes it at the cost of whoever holds most.
// If it stopped accepting instead, whoever leaks connections would hang every other caller, and /healthz.
type connections struct {
	limit     int
	mu        sync.Mutex
	open      map[net.Conn]*connection
	held      map[party]int
	strangers int
	// nextSearch is when to look again for spare connections of the party that has its most.
	nextSearch clock.Time
}

func newConnections() *connections {
	return &connections{limit: min(maxConnections, socket.OpenFileLimit()/2), open: map[net.Conn]*connection{}, held: map[party]int{}}
}

// mostEach is three for each of 4,600 callers with one token.
func (cs *connections) mostEach() int { return cs.limit - cs.limit/8 }

func (cs *connections) accept(ctx context.Context, conn net.Conn) context.Context {
	c := &connection{socket: conn, accepted: clock.Now(), local: local}
	if secure, ok := conn.(*tls.Conn); ok {
		c.socket = secure.NetConn() // Closing the TLS would wait for the caller to read.
	}
	if tcp, ok := c.socket.(*socket.Conn); ok {
		from := tcp.RemoteAddr().(*net.TCPAddr)
		c.raw, c.name, c.local, c.party.address = tcp.Raw, from.String(), localAt(from.IP), from.IP.String()
	}
	c.needed(c.accepted)
	c.key = conn
	closeAll(cs.add(c, c.accepted))
	return context.WithValue(ctx, connectionKey{}, c)
}

func closeAll(closing []*connection) {
	for _, c := range closing {
		_ = c.socket.Close() // It is as good as closed if that fails.
	}
}

// add returns the connections to close. First go a crowd of strangers, and then the spare ones of large parties.
func (cs *connections) add(c *connection, now clock.Time) (closing []*connection) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if few := cs.limit / 16; len(cs.open) >= cs.limit {
		closing = cs.evict(func(c *connection) int {
			switch {
			case c.party.token == "" && cs.strangers > few:
				return 3
			case cs.held[c.party] > few && c.spare(now):
				return 2
			}
			return 1
		})
	}
	cs.open[c.key] = c
	cs.count(c, 1)
	return closing
}

// letIn is authorize for a new request. It also turns away a party that has too many connections in use.
func (h *Handler) letIn(w http.ResponseWriter, r *http.Request, need registry.Role) (*registry.Token, error) {
	who, err := h.authorize(r, need)
	if err == nil && !h.connections.hasRoom(connectionOf(r), who) {
		w.Header().Set("Connection", "close")
		return nil, rpc.Unavailable(fmt.Sprintf("%s has %d connections in use at this server, which is the most: reuse them, or send queries on a stream", who.Name, h.connections.mostEach()))
	}
	return who, err
}

// hasRoom charges a connection to the token of its first good request.
func (cs *connections) hasRoom(c *connection, who *registry.Token) bool {
	if c.known.Load() {
		return true
	}
	closing, ok := cs.claim(c, party{token: who.Name, secret: who.Hash}, clock.Now())
	closeAll(closing)
	return ok
}

func (cs *connections) claim(c *connection, owner party, now clock.Time) (closing []*connection, ok bool) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.open[c.key] == nil || c.known.Load() {
		return nil, true
	}
	if cs.held[owner] >= cs.mostEach() {
		if closing = cs.evictSpare(owner, now); len(closing) == 0 {
			return nil, false
		}
	}
	cs.count(c, -1)
	c.party = owner
	cs.count(c, 1)
	c.known.Store(true)
	return closing, true
}

func (cs *connections) evictSpare(owner party, now clock.Time) []*connection {
	if now < cs.nextSearch {
		return nil
	}
	closing := cs.evict(func(c *connection) int {
		if c.party == owner && c.spare(now) {
			return 1
		}
		return 0
	})
	if len(closing) <= cs.limit/100 { // Those were all.
		cs.nextSearch = now.Add(searchEvery)
	}
	return closing
}

func (c *connection) spare(now clock.Time) bool {
	return now.Sub(clock.Time(c.neededUntil.Load())) > spareAfter
}

// evict takes a hundredth of the limit, so that the sorting is rare: by rank, then from the largest party, then the idlest.
// It takes none of rank zero.
func (cs *connections) evict(rank func(*connection) int) (closing []*connection) {
	type use struct {
		*connection
		rank, held int
		until      int64
	}
	var uses []use
	for _, c := range cs.open {
		if rank := rank(c); rank > 0 {
			uses = append(uses, use{c, rank, cs.held[c.party], c.neededUntil.Load()})
		}
	}
	slices.SortFunc(uses, func(a, b use) int { return cmp.Or(b.rank-a.rank, b.held-a.held, cmp.Compare(a.until, b.until)) })
	for _, u := range uses[:min(len(uses), 1+cs.limit/100)] {
		closing = append(closing, u.connection)
		cs.remove(u.connection)
	}
	return closing
}

func (cs *connections) count(c *connection, change int) {
	if cs.held[c.party] += change; cs.held[c.party] == 0 {
		delete(cs.held, c.party)
	}
	if c.party.token == "" {
		cs.strangers += change
	}
}

func (cs *connections) remove(c *connection) {
	delete(cs.open, c.key)
	cs.count(c, -1)
}

func (cs *connections) changed(conn net.Conn, state http.ConnState) {
	if state == http.StateClosed || state == http.StateHijacked {
		cs.mu.Lock()
		defer cs.mu.Unlock()
		if c := cs.open[conn]; c != nil {
			cs.remove(c)
		}
	}
}
