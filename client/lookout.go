package client

import (
	"context"
	"errors"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// While a Go program is idle, one thread waits for all its timers and sockets. If a virtual machine's host takes that thread's core,
// the whole program stands still, although its other cores are free. A lookout is a second thread, which the kernel wakes by itself.

const (
	// lookEvery is half of the least that a query of 200 ms keeps back from its deadline.
	lookEvery = 4 * time.Millisecond
	// Go leaves a core to a sleeping thread for a while, which a program with fewer than lookoutCores cannot spare.
	lookoutCores = 4
	// A stream that has not been written to for inUseFor owes no reply, or its server would have been checked.
	inUseFor = 2 * checkEvery
)

// lookout runs while there are queries. The zero value is ready.
type lookout struct {
	queries atomic.Int64
	running atomic.Bool
	conns   sync.Map
}

// join counts a query until leave is called.
func (l *lookout) join() {
	if l.queries.Add(1) == 1 && sleepInKernel != nil && runtime.GOMAXPROCS(0) >= lookoutCores && !l.running.Swap(true) {
		go l.run(sleepInKernel)
	}
}

func (l *lookout) leave() { l.queries.Add(-1) }

func (l *lookout) run(sleep func(time.Duration)) {
	var timersRun atomic.Bool
	proof := time.AfterFunc(lookEvery/2, func() { timersRun.Store(true) })
	for {
		if sleep(lookEvery); !timersRun.Swap(false) {
			l.rouse()
		}
		if l.queries.Load() == 0 {
			l.running.Store(false)
			if l.queries.Load() == 0 || l.running.Swap(true) {
				return
			}
		}
		proof.Reset(lookEvery / 2)
	}
}

// rouse has the streams read what has come. The threads that Go wakes for that also run the timers that are due.
func (l *lookout) rouse() {
	for conn := range l.conns.Range {
		if c := conn.(*watchedConn); time.Since(*c.wroteAt.Load()) < inUseFor {
			_ = c.SetReadDeadline(time.Unix(0, 1)) // It fails only once it is closed.
		}
	}
}

// watching is for the connections of streams, on which nothing else sets a deadline.
func (l *lookout) watching(dial dialer) dialer {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		c := &watchedConn{Conn: conn, lookout: l}
		c.wroteAt.Store(new(time.Time))
		l.conns.Store(c, nil)
		return c, nil
	}
}

type watchedConn struct {
	net.Conn
	lookout *lookout
	wroteAt atomic.Pointer[time.Time]
}

// Read takes a deadline that has passed as a reason to look at the socket again.
func (c *watchedConn) Read(p []byte) (int, error) {
	for {
		n, err := c.Conn.Read(p)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return n, err
		}
		if err = c.SetReadDeadline(time.Time{}); err != nil {
			return 0, err
		}
	}
}

func (c *watchedConn) Write(p []byte) (int, error) {
	c.wroteAt.Store(new(time.Now()))
	return c.Conn.Write(p)
}

func (c *watchedConn) Close() error {
	c.lookout.conns.Delete(c)
	return c.Conn.Close()
}
