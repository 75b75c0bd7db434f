package proxy

import (
	"sync"
	"time"

	"halden.example/bracket/client"
)

const (
	// mostTokens is more than a site has scripts. Each costs a few connections to each server.
	mostTokens = 1000
	// keepIdle is less than a server keeps a stream.
	keepIdle = 4 * time.Minute
)

// clients has one client for each token, so no connection, and nothing learnt on it, ever serves another.
type clients struct {
	open    func(token string) *client.Client
	mu      sync.Mutex
	byToken map[string]*tokenClient
}

type tokenClient struct {
	*client.Client
	token string
	// The lock of its clients guards these.
	queries int
	usedAt  time.Time
}

func newClients(open func(token string) *client.Client) *clients {
	return &clients{open: open, byToken: map[string]*tokenClient{}}
}

// take makes room by closing the idlest. It returns nil if all have queries.
func (cs *clients) take(token string) *tokenClient {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c := cs.byToken[token]
	if c == nil {
		if len(cs.byToken) >= mostTokens && !cs.dropIdlest() {
			return nil
		}
		c = &tokenClient{Client: cs.open(token), token: token}
		cs.byToken[token] = c
	}
	c.queries++
	return c
}

// release keeps nothing for a token that was denied, so that wrong ones cannot push the others out.
func (cs *clients) release(c *tokenClient, denied bool) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if c.queries, c.usedAt = c.queries-1, time.Now(); denied && c.queries == 0 {
		cs.drop(c)
	}
}

func (cs *clients) dropIdlest() bool {
	var idlest *tokenClient
	for _, c := range cs.byToken {
		if c.queries == 0 && (idlest == nil || c.usedAt.Before(idlest.usedAt)) {
			idlest = c
		}
	}
	if idlest != nil {
		cs.drop(idlest)
	}
	return idlest != nil
}

func (cs *clients) closeIdle(now time.Time) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for _, c := range cs.byToken {
		if c.queries == 0 && now.Sub(c.usedAt) >= keepIdle {
			cs.drop(c)
		}
	}
}

func (cs *clients) close() { cs.closeIdle(time.Now().Add(keepIdle)) }

func (cs *clients) drop(c *tokenClient) {
	delete(cs.byToken, c.token)
	go c.Close() // It waits for its health checks, which no query should.
}
