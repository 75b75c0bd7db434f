// Package client asks a Bracket cluster questions. It spreads them over the servers,
// moves them off a server that fails or falls silent, and returns by the deadline.
//
// # When machines stall
//
//   - If servers keep freezing, as when their hosts take their time, the client prefers the steadiest. It also asks a second
//     once a third of a deadline under 400 ms has gone, unless that server is fully loaded.
//   - If your own program was frozen and has no reply in hand, the client first reads what came meanwhile. That usually takes
//     under 20 ms, and can pass the deadline.
//   - A virtual machine's host may take one of your program's cores. So with four cores or more on Linux, the client keeps
//     a second thread awake while it has queries, which uses about a twelfth of a core.
//   - If most of the servers are down and none is ready, it ends its queries up to 300 ms early until the rush of their
//     return is over, so that no reply is late.
package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/transport/socket"
)

// Config says where a cluster is and how to get in.
type Config struct {
	// Servers lists every server, as HOST:PORT or as a URL.
	// HOST:PORT means HTTPS, except on loopback with no CAFile.
	Servers []string
	// Near lists those of the Servers that stand in this program's own centre. The others are asked only when these cannot answer.
	Near []string
	// Token is sent as a bearer token, if set.
	Token string
	// CAFile is the site's ca.pem. It is reread every second, for the certificates that it revokes.
	// If empty, the system's authorities are trusted.
	CAFile string
	// Name is the Client of requests that give none.
	Name string
	// NoStream sends each query as a POST /v1/query, which costs several times as much.
	// It is for a client that is far from its proxy, since only separate requests tell a server that distance.
	NoStream bool
	// Via is sent as that header, if set. It is for a program that passes on the queries of others.
	Via string
}

// Client is safe for concurrent use. Share one, since it learns which servers are well.
type Client struct {
	// single makes a request for each query. It takes watches, and the queries whose long replies would hold up a stream.
	streamed, single *pool
	calls, streams   caller
	site             *site
	name             string
	now              func() clock.Time

	stop     context.CancelFunc
	monitors sync.WaitGroup
}

// site is the ways to the servers, which no token changes.
type site struct {
	life     context.Context
	urls     []string
	near     map[string]bool
	noStream bool
	via      string
	trust    *trust
	tunnels  tunnels
	// A name may stand for several servers, so the new connections of anywhere may go to any of its addresses.
	dialer, anywhere *socket.Dialer
	lookout          lookout
}

// New checks the configuration. It contacts no server.
func New(config Config) (*Client, error) {
	if len(config.Servers) == 0 {
		return nil, errors.New("no server address was given")
	}
	var urls []string
	for _, address := range config.Servers {
		base, err := baseURL(address, config.CAFile != "")
		if err != nil {
			return nil, err
		}
		urls = append(urls, base)
	}
	near := map[string]bool{}
	for _, address := range config.Near {
		base, _ := baseURL(address, config.CAFile != "") // One that is malformed is not among them either.
		if near[base] = true; !slices.Contains(urls, base) {
			return nil, fmt.Errorf("the near server %q is not one of the servers", address)
		}
	}
	tunnels, err := tunnelsTo(urls)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	trust, err := newTrust(ctx, config.CAFile)
	if err != nil {
		stop()
		return nil, err
	}
	s := &site{life: ctx, urls: urls, near: near, noStream: config.NoStream, via: config.Via, trust: trust, tunnels: tunnels, dialer: newDialer(), anywhere: newDialer()}
	s.anywhere.Shuffle = true
	return s.open(ctx, stop, config.Token, config.Name), nil
}

// WithToken returns a client of the same servers for another caller. It has its own connections, and shares what c knows
// of names and revoked certificates. It must be closed, and stops working once the client from New is.
func (c *Client) WithToken(token string) *Client {
	ctx, stop := context.WithCancel(c.site.life)
	return c.site.open(ctx, stop, token, c.name)
}

func (site *site) open(ctx context.Context, stop context.CancelFunc, token, name string) *Client {
	header := http.Header{"Content-Type": {"application/json"}, api.InterimHeader: {"1"}, api.ExactClockHeader: {"1"}}
	if token != "" {
		header.Set("Authorization", "Bearer "+strings.TrimSpace(token))
	}
	if site.via != "" {
		header.Set("Via", site.via)
	}
	if socket.CanResendSoon() {
		header.Set(api.PromptAcksHeader, "1")
	}
	c, trust := &Client{site: site, name: name, now: clock.Now, stop: stop}, site.trust
	dial, redial := site.tunnels.through(dialUntil(ctx, site.dialer)), site.tunnels.through(dialUntil(ctx, site.anywhere))
	c.calls, c.streams = caller{callTransport(dial, trust), header}, caller{streamTransport(site.lookout.watching(dial), trust), header}
	separately := func(s *server) *posts {
		another := func() *http.Transport { return callTransport(redial, trust) }
		return &posts{ctx: ctx, route: &route{shared: c.calls, another: another}, server: s}
	}
	c.single = newPool(site.urls, func(s *server) carrier { return separately(s) })
	c.streamed = newPool(site.urls, func(s *server) carrier {
		if site.noStream {
			return separately(s)
		}
		another := func() *http.Transport { return streamTransport(site.lookout.watching(redial), trust) }
		return &detour{stream: &streamer{ctx: ctx, route: &route{shared: c.streams, another: another}, server: s}, posts: separately(s)}
	})
	c.streamed.lookout = &site.lookout
	for _, s := range slices.Concat(c.streamed.servers, c.single.servers) {
		s.near, s.far = site.near[s.url], len(site.near) > 0 && !site.near[s.url]
		c.monitors.Go(func() { s.monitor(ctx) })
	}
	return c
}

// Connect opens the connections, so that the first queries need not spend their deadlines on that. It is optional.
// It returns once every server has replied or failed, or when ctx ends.
func (c *Client) Connect(ctx context.Context) {
	var checks sync.WaitGroup
	for _, s := range slices.Concat(c.streamed.servers, c.single.servers) {
		checks.Go(func() { _ = s.carrier.check(ctx) }) // A server that is down is left for the queries to find.
	}
	checks.Wait()
}

// Close releases the client's goroutines and connections.
func (c *Client) Close() {
	c.stop()
	c.monitors.Wait()
}

// Servers returns each server's base URL, in the order given.
func (c *Client) Servers() []string {
	urls := make([]string, len(c.streamed.servers))
	for i, s := range c.streamed.servers {
		urls[i] = s.url
	}
	return urls
}

// baseURL never picks plain HTTP by itself for an address where the token would cross a network.
func baseURL(address string, haveCA bool) (string, error) {
	text := strings.TrimSpace(address)
	hasScheme := strings.Contains(text, "://")
	if !hasScheme {
		text = "https://" + text
	}
	u, err := url.Parse(text)
	if err != nil || u.Hostname() == "" || (u.Scheme != "http" && u.Scheme != "https") {
		return "", fmt.Errorf("server address %q is neither HOST:PORT nor an HTTP URL", address)
	}
	if !hasScheme && !haveCA && socket.IsLoopback(u.Hostname()) {
		u.Scheme = "http"
	}
	return strings.TrimSuffix(u.String(), "/"), nil
}
