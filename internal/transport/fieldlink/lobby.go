package fieldlink

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"halden.example/bracket/internal/model/clock"
)

const (
	// maxGreeting bounds the connections that have not yet proved who they are.
	maxGreeting = 1024
	// A connection keeps its place until it has been silent for leastPatience, so a crowd that starts together loses none.
	leastPatience = time.Second
)

// lobby is the connections that are greeting. When it is full, a silent one makes room, or strangers could keep all others out.
type lobby struct {
	places chan struct{}
	guests sync.Map // *guest to nothing
}

// guest is a connection that notes how long it has kept a reader waiting.
type guest struct {
	net.Conn
	// silentSince is Never unless a read is waiting.
	silentSince     atomic.Int64
	spoke, admitted atomic.Bool
}

func (g *guest) Read(p []byte) (int, error) {
	if g.admitted.Load() {
		return g.Conn.Read(p)
	}
	g.silentSince.Store(int64(clock.Now()))
	defer g.silentSince.Store(int64(clock.Never))
	defer g.spoke.Store(true)
	return g.Conn.Read(p)
}

// enter waits for a place. It returns nil if ctx ends first.
func (l *lobby) enter(ctx context.Context, conn net.Conn) *guest {
	g := &guest{Conn: conn}
	g.silentSince.Store(int64(clock.Never))
	for {
		if len(l.places) == cap(l.places) {
			l.makeRoom()
		}
		select {
		case l.places <- struct{}{}:
			l.guests.Store(g, nil)
			return g
		case <-time.After(leastPatience / 100):
		case <-ctx.Done():
			return nil
		}
	}
}

func (l *lobby) leave(g *guest) {
	g.admitted.Store(true)
	l.guests.Delete(g)
	<-l.places
}

// makeRoom closes the one that has been silent longest. One that has never spoken goes before a handshake on a slow link.
func (l *lobby) makeRoom() {
	var worst *guest
	var worstSince int64
	worstSpoke, before := true, int64(clock.Now().Add(-leastPatience))
	for key := range l.guests.Range {
		g := key.(*guest)
		since, spoke := g.silentSince.Load(), g.spoke.Load()
		if since < before && (worst == nil || worstSpoke && !spoke || worstSpoke == spoke && since < worstSince) {
			worst, worstSince, worstSpoke = g, since, spoke
		}
	}
	if worst != nil {
		_ = worst.Close()
	}
}
