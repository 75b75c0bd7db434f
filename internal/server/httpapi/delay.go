package httpapi

import (
	"bytes"
	"runtime"
	"sync/atomic"
	"time"

	"halden.example/bracket/internal/base/cores"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/transport/socket"
	"halden.example/bracket/internal/transport/tagged"
)

// A deadline runs on the client's clock, and part of it passes where no handler sees it. This file measures that part,
// whatever its cause: on the way in as each request's age, and on the way out as the wait for a core.

const (
	// longestOpening is the most that is put down to handshakes. A caller that takes longer has connected ahead of need.
	longestOpening = 100 * time.Millisecond
	// transitMemory is short, because a client's clock can drift, or stop while its machine sleeps.
	// After an idle spell, a delay of more than that is put down to such a sleep, and one part in driftShare of the spell to drift.
	transitMemory, driftShare = 500 * time.Millisecond, 1000
	// Each sample of the lag counts for a quarter, and for no more than longestLag, so that one hiccup changes little.
	lagEvery, longestLag = 5 * time.Millisecond, 50 * time.Millisecond
	peakHalfLife         = time.Second
	// The kernel is asked how crowded the cores are once in crowdingEvery.
	crowdingEvery = 200 * time.Millisecond
)

// age is how much of its deadline a request that has just been read has lost: in the socket, and to trips
// on the network, with the one back. The first on a connection has waited for the handshakes too.
func (c *connection) age(now clock.Time) time.Duration {
	return c.ageWithin(now, time.Duration(clock.Never))
}

// ageWithin is for one that has been in the socket for at most that long. The kernel is not asked if it could not tell so short a time.
func (c *connection) ageWithin(now clock.Time, most time.Duration) time.Duration {
	waited, trips, first := time.Duration(0), time.Duration(c.trip.Load()), c.requests.Load() == 1
	if c.raw != nil && (most > socket.KernelTick || trips == 0) {
		waited, trips = socket.Delays(c.raw)
		c.trip.Store(int64(trips))
	}
	if opening := now.Sub(c.accepted); first && opening < longestOpening {
		return max(waited, opening) + 2*trips
	}
	return waited + trips
}

// transit finds how much longer than the quickest of late a stream's line took to be read, from the client's own clock.
// The kernel cannot tell that, since it knows only when the newest line came.
type transit struct {
	// The least differences between the two clocks, in the present span of transitMemory and in the one before.
	least, leastBefore time.Duration
	spanEnds           clock.Time
}

// delay is zero for a client that gives no clock, and so sends zero.
func (t *transit) delay(sentUs int64, now clock.Time) time.Duration {
	if sentUs == 0 {
		return 0
	}
	difference := time.Duration(now) - time.Duration(sentUs)*time.Microsecond
	if now >= t.spanEnds {
		if idle := now.Sub(t.spanEnds); t.spanEnds == 0 || idle > transitMemory && difference-t.least > transitMemory {
			t.least = difference
		} else if idle > transitMemory {
			t.least += idle / driftShare
		}
		t.least, t.leastBefore, t.spanEnds = difference, t.least, now.Add(transitMemory)
	}
	t.least = min(t.least, difference)
	return difference - min(t.least, t.leastBefore)
}

// noteNewest comes before a chunk's lines are dated. After an idle spell, only the last of them shows how long the first has waited.
// It returns that line's clock, or zero.
func (t *transit) noteNewest(c chunk) (newestUs int64) {
	lines := bytes.TrimRight(c.lines, "\r\n")
	newest, err := tagged.Parse(lines[bytes.LastIndexByte(lines, '\n')+1:])
	if err != nil {
		return 0
	}
	t.delay(newest.Number, c.read)
	return newest.Number
}

// provenAge is how long a line had surely been sent when it was read with a newer one, if its client's clock is exact.
// A little would gain nothing, and would part queries that could share a round.
func provenAge(sentUs, newestUs int64) time.Duration {
	const least = 10 * time.Millisecond
	age := time.Duration(min(newestUs-sentUs, transitMemory.Microseconds())) * time.Microsecond
	if sentUs <= 0 || age < least {
		return 0
	}
	return age - age/driftShare
}

// lag estimates how long a goroutine waits for a core, from how late a timer fires.
type lag struct {
	mean atomic.Int64
	// peak is the longest wait, as it had faded by the latest sample at sampledAt.
	peak, sampledAt atomic.Int64
	sampling        atomic.Bool
	// waited may be nil. It last gave lastWaited, at waitedAt. Only whoever is sampling uses those.
	waited     func() time.Duration
	lastWaited time.Duration
	waitedAt   clock.Time
}

func (l *lag) estimate() time.Duration { return time.Duration(l.mean.Load()) }

// longest is what the next stall is likely to be, on a machine that has them now and then.
func (l *lag) longest(now clock.Time) time.Duration {
	if now.Sub(clock.Time(l.sampledAt.Load())) > peakHalfLife {
		return 0
	}
	return time.Duration(l.peak.Load())
}

// sampleWhile starts sampling, unless that is going on already.
func (l *lag) sampleWhile(busy func() bool) {
	if l.sampling.Load() || l.sampling.Swap(true) {
		return
	}
	go func() {
		for busy() {
			due := clock.Now().Add(lagEvery)
			time.Sleep(lagEvery)
			runtime.Gosched() // A timer's goroutine goes first. A socket's waits behind all the others.
			now := clock.Now()
			l.note(now.Sub(due))
			l.notePeak(now, max(now.Sub(due), l.likelyStall(now, cores.Count())))
		}
		l.mean.Store(0)
		l.sampling.Store(false)
	}()
}

// likelyStall is longestLag if each core has had another thread waiting for it. Timers are then mostly on time, and now and then very late.
// It is zero if the kernel has just been asked.
func (l *lag) likelyStall(now clock.Time, count int) time.Duration {
	passed := now.Sub(l.waitedAt)
	if l.waited == nil || passed < crowdingEvery {
		return 0
	}
	before := l.lastWaited
	l.lastWaited, l.waitedAt = l.waited(), now
	return time.Duration(float64(longestLag) * float64(l.lastWaited-before) / float64(passed) / float64(count))
}

func (l *lag) note(late time.Duration) { l.mean.Add(int64(min(late, longestLag)-l.estimate()) / 4) }

func (l *lag) notePeak(now clock.Time, late time.Duration) {
	age := now.Sub(clock.Time(l.sampledAt.Swap(int64(now))))
	l.peak.Store(int64(max(min(late, longestLag), clock.Faded(time.Duration(l.peak.Load()), age.Abs(), peakHalfLife))))
}
