package device

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"halden.example/bracket/internal/creds"
	"halden.example/bracket/internal/inventory/source"
)

// ErrFirstConnection is the cause for an RTU to which nobody has yet chosen to connect from this machine.
var ErrFirstConnection = errors.New("not connected, since a second master can disconnect the RTU's own SCADA")

const (
	// contestedWithin is longer than a SCADA takes to reconnect.
	contestedWithin = 2 * time.Minute
	firstPause      = 5 * time.Second
	longestPause    = 15 * time.Minute
)

// ApprovalPath returns the file whose presence lets this machine connect to an RTU.
// It is the machine's, not the inventory's, because RTUs tell masters apart by their IP addresses.
func ApprovalPath(dir, address string) string {
	return filepath.Join(dir, "rtus", url.QueryEscape(address))
}

// masterGuard keeps a station from taking an RTU away from its SCADA. Within one redundancy group,
// a master that starts data transfer disconnects the one that had.
type masterGuard struct {
	address, approval string
	// first says that this process was told to make the first connection.
	first bool

	mu        sync.Mutex
	startedAt time.Time
	notBefore time.Time
	// pause is what the next early disconnection will cost. The first is free, since RTUs also restart.
	pause time.Duration
}

func newMasterGuard(o source.Outstation, options Options) *masterGuard {
	return &masterGuard{address: o.Address, approval: ApprovalPath(options.Dir, o.Address), first: slices.Contains(options.FirstConnections, o.Address)}
}

func (g *masterGuard) allow() error {
	if _, err := os.Stat(g.approval); err != nil && !g.first {
		return fmt.Errorf("%w: see bracket check --first-connection %s", ErrFirstConnection, g.address)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if left := time.Until(g.notBefore); left > 0 {
		return fmt.Errorf("the RTU keeps closing the connection, as it does when another master shares its redundancy group; the next try is in %v", left.Round(time.Second))
	}
	return nil
}

// started notes that data transfer has begun.
func (g *masterGuard) started() error {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.startedAt = time.Now()
	if !g.first {
		return nil
	}
	return creds.WriteFile(filepath.Dir(g.approval), filepath.Base(g.approval), nil)
}

// ended notes the end of a connection, or of an attempt at one.
func (g *masterGuard) ended(byTheRTU bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case g.startedAt.IsZero():
	case byTheRTU && time.Since(g.startedAt) < contestedWithin:
		g.notBefore, g.pause = time.Now().Add(g.pause), min(max(4*g.pause, firstPause), longestPause)
	default:
		g.pause = 0
	}
	g.startedAt = time.Time{}
}
