package socket

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"halden.example/bracket/internal/model/clock"
)

const (
	// AskAllSoon leaves a query most of a usual deadline. A resolver itself tries its second name server only after 5 s.
	AskAllSoon = 30 * time.Millisecond
	// AskAllSparingly is for links whose bytes are billed. It outlasts a cellular round trip.
	AskAllSparingly = 500 * time.Millisecond
	// mostNameServers is how many of them a resolver takes from its configuration.
	mostNameServers = 3
	// longestLookup is what a resolver takes to try each of those twice.
	longestLookup = 30 * time.Second
)

// lookup is one search for a name's addresses. Its other fields are set before done is closed.
type lookup struct {
	done      chan struct{}
	ips       []netip.Addr
	err       error
	keptUntil time.Time
}

func (l *lookup) expired() bool {
	select {
	case <-l.done:
		return !time.Now().Before(l.keptUntil)
	default:
		return false
	}
}

// IsName reports whether a host must be looked up.
func IsName(host string) bool {
	_, err := netip.ParseAddr(host)
	return err != nil && host != ""
}

// LookUp returns a host's addresses. The search goes on if ctx ends, and its answer is kept for twice as long as it took.
// So a caller that tries again gets it, however short its own patience, and yet a name that moves is soon followed.
func (d *Dialer) LookUp(ctx context.Context, host string) ([]netip.Addr, error) {
	if ip, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{ip.Unmap()}, nil
	}
	l := d.join(host)
	select {
	case <-l.done:
		return slices.Clone(l.ips), l.err
	case <-ctx.Done():
		return nil, &net.DNSError{UnwrapErr: ctx.Err(), Err: "no name server has answered yet", Name: host, IsTimeout: true}
	}
}

func (d *Dialer) join(host string) *lookup {
	d.mu.Lock()
	defer d.mu.Unlock()
	if l := d.lookups[host]; l != nil && !l.expired() {
		return l
	}
	if d.lookups == nil {
		d.lookups = map[string]*lookup{}
	}
	l := &lookup{done: make(chan struct{})}
	d.lookups[host] = l
	go func() {
		defer close(l.done)
		began := time.Now()
		if l.ips, l.err = d.search(host); l.err == nil {
			l.keptUntil = time.Now().Add(2 * min(time.Since(began), longestLookup))
		}
		for i, ip := range l.ips {
			l.ips[i] = ip.Unmap()
		}
	}()
	return l
}

// search asks the machine's resolver, and if that is slow, each name server too. Only the resolver can say that there is no such name.
func (d *Dialer) search(host string) ([]netip.Addr, error) {
	ctx, cancel := context.WithTimeout(context.Background(), longestLookup)
	defer cancel()
	resolver := cmp.Or(d.Resolver, net.DefaultResolver)
	servers, found := &nameServers{dial: resolver.Dial}, make(chan []netip.Addr, mostNameServers)
	for n := range mostNameServers {
		go func() {
			if !clock.Sleep(ctx, cmp.Or(d.AskAllAfter, AskAllSoon)) {
				return
			}
			if ips, err := servers.only(n).LookupNetIP(ctx, "ip", host); err == nil && servers.has(n) {
				found <- ips
				cancel()
			}
		}()
	}
	ips, err := resolver.LookupNetIP(ctx, "ip", host)
	if err != nil && len(found) > 0 {
		return <-found, nil
	}
	return ips, err
}

// nameServers numbers the machine's name servers as resolvers dial them, so that their configuration need not be read here.
type nameServers struct {
	dial func(ctx context.Context, network, address string) (net.Conn, error) // nil for the usual way

	mu   sync.Mutex
	seen []string
}

var errOtherNameServer = errors.New("another lookup asks this name server")

// only returns a resolver that passes at once over every name server but one.
func (s *nameServers) only(n int) *net.Resolver {
	return &net.Resolver{PreferGo: true, StrictErrors: true, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		switch {
		case s.number(address) != n:
			return nil, errOtherNameServer
		case s.dial != nil:
			return s.dial(ctx, network, address)
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}}
}

func (s *nameServers) number(address string) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Contains(s.seen, address) {
		s.seen = append(s.seen, address)
	}
	return slices.Index(s.seen, address)
}

// has is false if there are fewer name servers. An answer is then from the hosts file, which the machine may rank below them.
func (s *nameServers) has(n int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return n < len(s.seen)
}
