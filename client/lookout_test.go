package client

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// lookedAtConn counts its reads.
type lookedAtConn struct {
	net.Conn
	reads atomic.Int64
}

func (c *lookedAtConn) Read(p []byte) (int, error) {
	c.reads.Add(1)
	return c.Conn.Read(p)
}

func TestLookoutHasStreamsInUseReadAgainOnlyWhenTimersStandStill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l lookout
		near, far := net.Pipe()
		raw, got := &lookedAtConn{Conn: near}, make(chan string)
		conn, _ := l.watching(func(context.Context, string, string) (net.Conn, error) { return raw, nil })(t.Context(), "", "")
		go func() { _, _ = io.Copy(io.Discard, far) }()
		go func() {
			text, _ := io.ReadAll(conn)
			got <- string(text)
		}()
		_, _ = conn.Write([]byte("query"))
		stuck := func(time.Duration) {} // No timer runs during it.
		for i, c := range []struct {
			after time.Duration
			sleep func(time.Duration)
			reads int64
		}{{0, time.Sleep, 1}, {0, stuck, 2}, {inUseFor, stuck, 2}} {
			time.Sleep(c.after)
			synctest.Wait()
			l.run(c.sleep) // With no query, it looks once.
			if synctest.Wait(); raw.reads.Load() != c.reads {
				t.Errorf("after look %d it has read %d times, want %d", i, raw.reads.Load(), c.reads)
			}
		}
		_, _ = far.Write([]byte("reply"))
		if _ = far.Close(); <-got != "reply" {
			t.Error("the reply was lost")
		}
		_ = conn.Close()
		for range l.conns.Range {
			t.Error("a closed connection is still watched")
		}
	})
}
