package httpapi

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/testkit/testtool"
)

// crowd opens connections that have no sockets, and counts those that are closed by their party.
type crowd struct {
	*connections
	now     clock.Time
	closed  map[party]int
	refused int
}

func newCrowd() *crowd {
	c := &crowd{connections: newConnections(), now: clock.Now(), closed: map[party]int{}}
	c.limit = 1600
	return c
}

func (c *crowd) connect(count int, who party, neededFor time.Duration) {
	for range count {
		c.now = c.now.Add(time.Millisecond)
		conn := &connection{key: new(net.TCPConn), party: party{address: who.address}}
		conn.needed(c.now.Add(neededFor))
		closing := c.add(conn, c.now)
		if who.token != "" {
			more, ok := c.claim(conn, who, c.now)
			if closing = append(closing, more...); !ok {
				c.refused++
				c.remove(conn)
			}
		}
		for _, gone := range closing {
			c.closed[gone.party]++
		}
	}
}

func TestAFloodOfConnectionsClosesNobodyElses(t *testing.T) {
	desk, script, flood, newcomer := party{token: "desk"}, party{token: "script"}, party{token: "flood"}, party{address: "newcomer"}
	for name, attack := range map[string]func(*crowd){
		"in use":   func(c *crowd) { c.connect(5000, flood, time.Hour) },
		"leaked":   func(c *crowd) { c.connect(5000, flood, 0) },
		"no token": func(c *crowd) { c.connect(5000, party{address: "flood"}, 0) },
		"many addresses": func(c *crowd) {
			for i := range 2500 {
				c.connect(2, party{address: fmt.Sprint(i)}, 0)
			}
		},
	} {
		c := newCrowd()
		c.connect(50, desk, 0)
		c.connect(400, script, time.Minute)
		c.connect(1, newcomer, 0)
		attack(c)
		c.connect(20, desk, 0)
		if c.closed[desk]+c.closed[script]+c.closed[newcomer] > 0 || c.held[desk] != 70 || len(c.open) > c.limit {
			t.Errorf("%s: the desk lost %d, the script %d and the newcomer %d, and %d are open", name, c.closed[desk], c.closed[script], c.closed[newcomer], len(c.open))
		}
	}
}

func TestAPartyAtItsMostLosesSpareConnectionsAndNoneInUse(t *testing.T) {
	one, c := party{token: "one"}, newCrowd()
	c.connect(c.mostEach()+100, one, time.Minute)
	if c.refused != 100 || c.closed[one] != 0 {
		t.Errorf("of 100 too many, %d were refused, and %d in use were closed", c.refused, c.closed[one])
	}
	c.now = c.now.Add(2 * time.Minute)
	if c.connect(500, one, time.Minute); c.refused != 100 || c.held[one] > c.mostEach() {
		t.Errorf("beside spare ones, %d more were refused, and it holds %d", c.refused-100, c.held[one])
	}
}

func TestOneConnectionTooManyIsRefusedAtOnceAndClosed(t *testing.T) {
	h, engine := newHandler(t, nil)
	h.connections.limit = 16
	dial := listen(t, h)
	const slow = `{"query":"sum(load)","accuracy":1,"deadline_ms":60000}`
	var last net.Conn
	var ticket uint64
	for range h.connections.mostEach() {
		last = dial()
		post(last, slow)
		ticket = <-engine.tickets
	}
	extra := dial()
	post(extra, slow)
	if got := string(testtool.MustGet(io.ReadAll(extra))); !strings.Contains(got, " 503 ") || !strings.Contains(got, "local has 14 connections") {
		t.Errorf("got %q", got)
	}
	h.Queries.Reply(ticket, &api.Reply{Status: api.Answer})
	if got := responseOn(t, last); !strings.Contains(got, `"answer"`) {
		t.Errorf("a query in hand got %q", got)
	}
}
