package line

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/gofrs/flock"

	"halden.example/bracket/internal/model/clock"
)

const (
	// A waiter looks less often as it waits, since most turns on a quick line take a millisecond or two.
	firstPoll, longestPoll = 250 * time.Microsecond, 10 * time.Millisecond
	leaseTouch             = 500 * time.Millisecond
	// evictAfter is added up from the pauses between looks, not timed, so that a pause of the whole machine evicts nobody.
	evictAfter = 4 * leaseTouch
)

// lease is a lock on a file that a suspended process cannot keep. Its holder touches the file, and a waiter evicts one
// that has stopped by deleting it. So a holder must see that it has not lost the lease before it acts on it.
type lease struct {
	*flock.Flock
	StopTouching context.CancelFunc
}

func NewLease(path string) lease { return lease{flock.New(path), func() {}} }

func (l *lease) Take(ctx context.Context, evict bool) error {
	var seen os.FileInfo
	var waited, still time.Duration
	for {
		taken, err := l.TryLock()
		if err != nil {
			return err
		}
		if taken && !l.Lost() {
			break
		}
		l.Give()
		if now, _ := os.Stat(l.Path()); !os.SameFile(seen, now) || !seen.ModTime().Equal(now.ModTime()) {
			seen, still = now, 0
		} else if evict && still >= evictAfter {
			if err := os.Remove(l.Path()); err != nil && !errors.Is(err, os.ErrNotExist) {
				return err
			}
		}
		pause := min(max(waited/8, firstPoll), longestPoll)
		if waited, still = waited+pause, still+pause; !clock.Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
	held, stop := context.WithCancel(context.Background())
	l.StopTouching = stop
	go func(path string) {
		for clock.Sleep(held, leaseTouch) {
			_ = os.Chtimes(path, time.Time{}, time.Now()) // At worst the lease is lost.
		}
	}(l.Path())
	return nil
}

func (l *lease) Lost() bool {
	if !l.Locked() {
		return false
	}
	mine, _ := l.Stat()
	present, _ := os.Stat(l.Path())
	return !os.SameFile(mine, present)
}

func (l *lease) Give() {
	l.StopTouching()
	_ = l.Unlock()
}
