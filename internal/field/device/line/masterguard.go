package line

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/transport/creds"
)

// ErrFirstConnection is the cause for an RTU to which nobody has yet chosen to connect from this machine.
var ErrFirstConnection = errors.New("not connected, since a second master can disconnect the RTU's own SCADA")

const (
	// contestedWithin is longer than a SCADA takes to reconnect.
	contestedWithin = 2 * time.Minute
	firstPause      = 5 * time.Second
	longestPause    = 15 * time.Minute
	// approvalPoll is how soon a station notices that an approval was deleted.
	approvalPoll = 2 * time.Second
)

// ApprovalPath returns the file whose presence lets this machine connect to an RTU.
// It is the machine's, not the inventory's, because RTUs tell masters apart by their IP addresses.
func ApprovalPath(dir, address string) string {
	return filepath.Join(dir, "rtus", url.QueryEscape(address))
}

// MasterGuard keeps a station from taking an RTU away from its SCADA. Within one redundancy group,
// a master that starts data transfer disconnects the one that had.
type MasterGuard struct {
	address, approval string
	// first says that this process was told to make the first connection.
	first bool
	*closings
}

// closings is what an RTU has done with this process's connections.
type closings struct {
	mu sync.Mutex
	// acceptedAt is zero unless there is a connection, and usedAt is when it last ended a request.
	acceptedAt, usedAt time.Time
	pacing
	// before is the pacing that the last connection began with.
	before pacing
}

type pacing struct {
	notBefore time.Time
	// pause is what the next early disconnection will cost. The first is free, since RTUs also restart.
	pause time.Duration
	// idle is how long the connection had been unused when the RTU last closed it. idleLimit is an idle that came twice in a row.
	idle, idleLimit time.Duration
}

// NewMasterGuard is for the RTU at a HOST:PORT.
func NewMasterGuard(address string, n *Network) *MasterGuard {
	return &MasterGuard{
		address: address, approval: ApprovalPath(n.Options.Dir, address),
		first: slices.Contains(n.Options.FirstConnections, address), closings: Learnt[closings](n, address),
	}
}

// Allow returns why no connection may be made now, or nil.
func (g *MasterGuard) Allow() error {
	if _, err := os.Stat(g.approval); err != nil && !g.first {
		return fmt.Errorf("%w: see bracket check --first-connection %s", ErrFirstConnection, g.address)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if left := time.Until(g.notBefore); left > 0 {
		return fmt.Errorf("the RTU keeps closing the connection, as it does when another master shares its redundancy group or its link address; the next try is in %v", left.Round(time.Second))
	}
	return nil
}

// WatchApproval calls hangUp if the approval is deleted before ctx ends.
func (g *MasterGuard) WatchApproval(ctx context.Context, hangUp func()) {
	for clock.Sleep(ctx, approvalPoll) {
		if _, err := os.Stat(g.approval); errors.Is(err, os.ErrNotExist) {
			hangUp()
			return
		}
	}
}

// Accepted notes a new TCP connection. An RTU that has none to spare closes it before data transfer begins.
func (g *MasterGuard) Accepted() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.acceptedAt, g.usedAt, g.before = time.Now(), time.Now(), g.pacing
}

// Started notes that data transfer has begun.
func (g *MasterGuard) Started() error {
	if !g.first {
		return nil
	}
	return creds.WriteFile(filepath.Dir(g.approval), filepath.Base(g.approval), nil)
}

// Used notes the end of a request.
func (g *MasterGuard) Used() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.usedAt = time.Now()
}

// Ended notes the end of a connection, or of an attempt at one.
func (g *MasterGuard) Ended(byTheRTU bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case g.acceptedAt.IsZero():
	case byTheRTU && time.Since(g.acceptedAt) < contestedWithin:
		g.notBefore, g.pause = time.Now().Add(g.pause), min(max(4*g.pause, firstPause), longestPause)
		idle := time.Since(g.usedAt)
		if idle > 2*time.Second && (idle-g.idle).Abs() < idle/5 {
			g.idleLimit = idle
		}
		g.idle = idle
	default:
		g.pause = 0
	}
	g.acceptedAt = time.Time{}
}

// TestAfter is how long a connection may be idle before a test frame, or 0 for ever. A SCADA that always returns after
// the same time looks like a limit on idleness, but only the limit is got round by test frames.
func (g *MasterGuard) TestAfter() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.idleLimit / 2
}

// Excuse lays the end of the last connection, past or to come, to a process of this machine.
func (g *MasterGuard) Excuse() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.acceptedAt, g.pacing = time.Time{}, g.before
}
