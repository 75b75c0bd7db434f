package server

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/internal/engine/host"
	"halden.example/bracket/internal/model/clock"
)

// fakeLoop sends one message in each turn.
type fakeLoop struct {
	out          *withheld[int]
	lasts        time.Duration
	idle         bool
	turns        atomic.Int64
	inTurn, ends atomic.Bool
	overlapped   atomic.Bool
}

func (l *fakeLoop) due(clock.Time) (bool, time.Duration) { return !l.idle || l.ends.Load(), l.lasts }

func (l *fakeLoop) pulse() bool {
	if l.inTurn.Swap(true) {
		l.overlapped.Store(true)
	}
	defer l.inTurn.Store(false)
	l.out.send(1, new(int(l.turns.Add(1))))
	time.Sleep(l.lasts)
	return !l.ends.Load()
}

// runPulse returns when each message was passed on during the first ten pulses, and checks that every loop is handed back once.
func runPulse(t *testing.T, loops ...*fakeLoop) (passed []time.Duration) {
	t.Helper()
	var mutex sync.Mutex
	var left []pulsed
	var lent sync.WaitGroup
	began := time.Now()
	out := &withheld[int]{pass: func(int, *int) {
		mutex.Lock()
		defer mutex.Unlock()
		if at := time.Since(began); at < 10*host.PulseEvery {
			passed = append(passed, at)
		}
	}}
	p := newPulse(func() clock.Time { return clock.Time(time.Since(began)) })
	p.holders = []holder{out}
	p.timer.Reset(host.PulseEvery)
	for _, l := range loops {
		l.out = out
		lent.Go(func() {
			one := p.join(l)
			mutex.Lock()
			defer mutex.Unlock()
			left = append(left, one)
		})
		synctest.Wait()
	}
	time.Sleep(10*host.PulseEvery - 1)
	for _, l := range loops {
		l.ends.Store(true)
	}
	lent.Wait()
	for i, l := range loops {
		if !slices.Contains(left, pulsed(l)) || l.overlapped.Load() {
			t.Errorf("loop %d was lost, or had two turns at once", i)
		}
	}
	return passed
}

func TestMessagesOfOnePulseLeaveTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const brief = 50 * time.Microsecond
		idle := &fakeLoop{idle: true}
		passed := runPulse(t, &fakeLoop{lasts: brief}, idle, &fakeLoop{lasts: brief}, &fakeLoop{lasts: brief})
		if messages, writes := len(passed), len(slices.Compact(passed)); messages != 27 || writes != 9 {
			t.Errorf("%d messages left at %d times, and not 27 at 9", messages, writes)
		}
		if turns := idle.turns.Load(); turns != 1 {
			t.Errorf("a loop with nothing to do had %d turns before its last", turns-1)
		}
	})
}

func TestSlowTurnsHoldUpNoOtherNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var loops []*fakeLoop
		for range 100 {
			loops = append(loops, &fakeLoop{lasts: time.Second})
		}
		quick := &fakeLoop{}
		passed := runPulse(t, append(loops, quick)...)
		if turns := quick.turns.Load(); turns != 10 {
			t.Errorf("the quick loop had %d turns in 10 pulses", turns)
		}
		if last := passed[len(loops)]; last > host.PulseEvery+longestPulse {
			t.Errorf("the first pulse's last message left after %v", last)
		}
	})
}
