package device

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"halden.example/bracket/internal/durable"
)

const (
	lockPoll = 10 * time.Millisecond
	// visitorMark begins the name of a process that has Options.Visitor.
	visitorMark = "visitor-"
)

var errLineInUse = errors.New("another process on this machine, such as bracket check, is using its line")

// sharedProtocol is one whose devices cannot tell two processes of a machine apart.
type sharedProtocol interface {
	// follow says that another process has used the line since this one did, and whether either of them is a visitor.
	// It reports whether the connection must be made anew.
	follow(visit bool) (reconnect bool)
}

// lineLock has the processes that share a device folder take turns on a line, one request at a time.
type lineLock struct {
	// A process holds queue while it waits for held, so that a busy holder cannot take two turns in a row.
	// The file of held names its last holder.
	queue, held *flock.Flock
	name        string
	used        bool
}

// newLineLock returns nil if there is no device folder.
func newLineLock(o Options, address string) *lineLock {
	if o.Dir == "" {
		return nil
	}
	path := filepath.Join(o.Dir, "lines", url.QueryEscape(address))
	l := &lineLock{queue: flock.New(path + ".queue"), held: flock.New(path), name: rand.Text()}
	if o.Visitor {
		l.name = visitorMark + l.name
	}
	return l
}

// take returns the name of another process that has held the lock since this one did, or "".
func (l *lineLock) take(ctx context.Context) (other string, err error) {
	if !l.used {
		if err := durable.MkdirAll(filepath.Dir(l.held.Path())); err != nil {
			return "", err
		}
	}
	for _, lock := range []*flock.Flock{l.queue, l.held} {
		if _, err = lock.TryLockContext(ctx, lockPoll); err != nil {
			break
		}
	}
	err = errors.Join(err, l.queue.Unlock())
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return "", errLineInUse
	}
	if err != nil {
		return "", err
	}
	last, err := os.ReadFile(l.held.Path())
	if err != nil || string(last) == l.name {
		return "", err
	}
	if l.used {
		other = string(last)
	}
	l.used = true
	return other, os.WriteFile(l.held.Path(), []byte(l.name), 0o600)
}

// share takes the line's lock, if it has one, and returns what gives it back.
func (l *line) share() (release func(), err error) {
	if l.lock == nil {
		return func() {}, nil
	}
	ctx, cancel := context.WithTimeout(l.ctx, 3*l.connectWithin)
	defer cancel()
	other, err := l.lock.take(ctx)
	release = func() { _ = l.lock.held.Unlock() }
	switch {
	case errors.Is(err, errLineInUse):
		return release, err
	case err != nil && !l.lockFailed:
		slog.Warn("a check and a station cannot take turns on this line, so run only one of them, or mend --device-dir", "cause", err)
	}
	l.lockFailed = err != nil
	visit := strings.HasPrefix(other, visitorMark) || strings.HasPrefix(l.lock.name, visitorMark)
	if other != "" && l.protocol.(sharedProtocol).follow(visit) {
		l.hangUp()
	}
	return release, nil
}
