package socket

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"time"
)

// nextAddressAfter is the default of net.Dialer's FallbackDelay.
const nextAddressAfter = 300 * time.Millisecond

// Dialer is a net.Dialer that outlasts a silent or slow name server. It must be kept from one try to the next.
// Its Timeout is for each address, and begins once the name has been looked up.
type Dialer struct {
	net.Dialer
	// AskAllAfter is how long a lookup may take before every name server is asked at once. Zero means AskAllSoon.
	AskAllAfter time.Duration
	// Shuffle has a name's addresses tried in any order.
	Shuffle bool

	mu      sync.Mutex
	lookups map[string]*lookup
}

// DialContext tries each of a name's addresses, and begins on the next after FallbackDelay.
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil || !IsName(host) {
		return d.Dialer.DialContext(ctx, network, address)
	}
	ips, err := d.LookUp(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	if d.Shuffle {
		rand.Shuffle(len(ips), func(i, j int) { ips[i], ips[j] = ips[j], ips[i] })
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type dialed struct {
		conn net.Conn
		err  error
	}
	results, ended := make(chan dialed), make(chan struct{})
	defer close(ended)
	for begun, failed := 0, 0; failed < len(ips); {
		var next <-chan time.Time
		if begun < len(ips) {
			go func(address string) {
				conn, err := d.Dialer.DialContext(ctx, network, address)
				select {
				case results <- dialed{conn, err}:
				case <-ended:
					if err == nil {
						_ = conn.Close()
					}
				}
			}(net.JoinHostPort(ips[begun].String(), port))
			begun, next = begun+1, time.After(cmp.Or(d.FallbackDelay, nextAddressAfter))
		}
		select {
		case <-next:
		case r := <-results:
			if r.err == nil {
				return r.conn, nil
			}
			failed, err = failed+1, cmp.Or(err, r.err)
		}
	}
	return nil, err
}
