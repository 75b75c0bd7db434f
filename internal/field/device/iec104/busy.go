package iec104

import (
	"cmp"
	"context"
	"time"
)

const (
	// shortestPause is the wait before a refused second interrogation is repeated. Each further one is twice as long.
	shortestPause = 50 * time.Millisecond
	// busyReadings is how many readings may go unchecked before a busy RTU is timed again.
	busyReadings = 256
)

// busy is how long an RTU refuses an interrogation after it has answered one.
type busy struct {
	// usual is the shorter of the last two, so that a chance refusal does not turn the checks off.
	usual, latest time.Duration
	readingsSince int
}

func (b *busy) lasted(d time.Duration) { *b = busy{usual: min(d, b.latest), latest: d} }

func (b *busy) age() {
	if b.readingsSince++; b.readingsSince > busyReadings {
		b.usual = 0
	}
}

// worthWaiting treats a reading on demand as one with a period of a second.
func (b *busy) worthWaiting(period, wait time.Duration) bool {
	return b.usual < min(wait, cmp.Or(period, time.Second)/2)
}

// runPatiently waits for an RTU that refuses the second interrogation of a check, or the one after a marker.
func (x *exchange) runPatiently(ctx context.Context) (reply, error) {
	r, checks, wait := x.rtu, x.rtu.reading.unchecked, x.network.Options.Wait
	got, err := x.run(ctx)
	passedOver := checks && r.reading.replied && r.reading.from <= r.reading.lastSerial
	if !passedOver {
		if !r.reading.marking || r.terminatedAt.Before(x.began) {
			return got, err
		}
		// Nothing shows that it serves this request at all, and a slow refusal is not that of a busy RTU.
		wait = min(wait, cmp.Or(x.period, time.Second)/2, time.Second) - time.Since(x.sentAt)
	}
	var paused time.Duration
	for r.reading.state == refused && paused < wait {
		pause := min(paused+shortestPause, wait-paused)
		if err := x.pause(ctx, pause); err != nil {
			return reply{}, err
		}
		paused, r.checksEach = paused+pause, false // The check has been made already.
		r.begin(r.reading.subject, r.declared, time.Now())
		got, err = x.run(ctx)
	}
	if passedOver || err == nil {
		r.busy.lasted(paused)
	}
	return got, err
}

func (x *exchange) pause(ctx context.Context, d time.Duration) (err error) {
	for until, over := time.Now().Add(d), false; !over && err == nil; {
		err = x.hearOne(ctx, until, func() { over = true })
	}
	return err
}
