package share

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// Rounds of 5 ms pass 2,000 a second of one name's, and 4,000 of an owner's. 2,000 connections ask without a pause.
func TestAFloodMakesOnlyItsOwnExcessWait(t *testing.T) {
	const round, patience, length = 5 * time.Millisecond, 100 * time.Millisecond, 10 * time.Second
	for name, c := range map[string]struct {
		flooder func(int) Caller
		other   Caller
	}{
		"another name":                         {func(int) Caller { return Caller{Owner: "scripts"} }, Caller{Owner: "scripts", Name: "trip"}},
		"another token, beside invented names": {func(i int) Caller { return Caller{Owner: "scripts", Name: fmt.Sprint(i)} }, Caller{Owner: "desk"}},
	} {
		synctest.Test(t, func(t *testing.T) {
			turnstile, began := NewTurnstile(10, func() { time.Sleep(round) }), time.Now()
			wait := func(c Caller) time.Duration {
				asked := time.Now()
				turnstile.Pass(Visit{Caller: c, Pace: 1, AsideAt: clock.Now().Add(patience), ShedAt: clock.Never})
				return time.Since(asked)
			}
			var flood sync.WaitGroup
			var mu sync.Mutex
			var passed, soon int
			var longest time.Duration
			for i := range 2000 {
				flood.Go(func() {
					for time.Since(began) < length {
						waited := wait(c.flooder(i))
						mu.Lock()
						if passed, longest = passed+1, max(longest, waited); waited <= patience+round {
							soon++
						}
						mu.Unlock()
					}
				})
			}
			for time.Since(began) < length {
				time.Sleep(7 * time.Millisecond)
				if waited := wait(c.other); waited > round {
					t.Errorf("%s waited for %v", name, waited)
				}
			}
			flood.Wait()
			if passed > 45_000 || soon < passed/2 || longest > longestAside+2*time.Second {
				t.Errorf("%s: %d of the flood passed, %d of them soon, and one after %v", name, passed, soon, longest)
			}
			time.Sleep(3 * round)
			turnstile.mu.Lock()
			defer turnstile.mu.Unlock()
			if len(turnstile.lines) > 0 {
				t.Errorf("%s: %d lines are left", name, len(turnstile.lines))
			}
		})
	}
}

// The flood is on the quiet caller's own token, and asks without a pause on 2,000 connections.
func TestAQuietCallerDoesNotQueueBehindItsTokensFlood(t *testing.T) {
	const round, patience, setIn, length = 5 * time.Millisecond, 70 * time.Millisecond, 3 * time.Second, 8 * time.Second
	for title, c := range map[string]struct {
		floodNames int
		name       string
		// The quiet caller makes a burst of requests one after another, and then pauses.
		burst      int
		pause      time.Duration
		reconnects bool
	}{
		"no names":                        {burst: 1, pause: 100 * time.Millisecond},
		"no names, in bursts":             {burst: 5, pause: 100 * time.Millisecond},
		"no names, on new connections":    {burst: 1, pause: 100 * time.Millisecond, reconnects: true},
		"three names":                     {floodNames: 3, name: "trip", burst: 1, pause: 100 * time.Millisecond},
		"thirty names, and never resting": {floodNames: 30, name: "trip", burst: 1, pause: time.Millisecond},
		"a name for each connection":      {floodNames: 2000, name: "trip", burst: 1, pause: 100 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			turnstile, began := NewTurnstile(10, func() { time.Sleep(round) }), time.Now()
			wait := func(name string, connection *Pauses) time.Duration {
				sent := clock.Now()
				turnstile.Pass(Visit{Caller: Caller{Owner: "scripts", Name: name}, Pace: connection.Asked(sent), AsideAt: sent.Add(patience), ShedAt: clock.Never})
				connection.Replied(clock.Now())
				return clock.Now().Sub(sent)
			}
			var flood sync.WaitGroup
			for i := range 2000 {
				name, connection := "", new(Pauses)
				if c.floodNames > 0 {
					name = fmt.Sprint(i % c.floodNames)
				}
				flood.Go(func() {
					for time.Since(began) < length {
						wait(name, connection)
					}
				})
			}
			time.Sleep(setIn)
			var longest time.Duration
			connection := new(Pauses)
			for wait(c.name, connection); time.Since(began) < length; {
				if time.Sleep(c.pause); c.reconnects {
					connection = new(Pauses)
				}
				for range c.burst {
					longest = max(longest, wait(c.name, connection))
				}
			}
			if flood.Wait(); longest > 2*round {
				t.Errorf("%s: it waited for %v", title, longest)
			}
			time.Sleep(3 * round)
		})
	}
}

// A round passes 10, and may shed 40. So 2,000 a second are served, and 8,000 more can be refused.
func TestAFloodsExcessIsShedInTimeForAsLongAsThatCanBeDone(t *testing.T) {
	const round, shedAfter, deadline, length = 5 * time.Millisecond, 130 * time.Millisecond, 200 * time.Millisecond, 4 * time.Second
	for connections, allOnTime := range map[int]bool{600: true, 4000: false} {
		synctest.Test(t, func(t *testing.T) {
			turnstile, began := NewTurnstile(10, func() { time.Sleep(round) }), time.Now()
			var flood sync.WaitGroup
			var passed, shed, late atomic.Int64
			for range connections {
				flood.Go(func() {
					for time.Since(began) < length {
						sent := clock.Now()
						wasShed := turnstile.Pass(Visit{Caller: Caller{Owner: "scripts"}, AsideAt: sent.Add(shedAfter / 2), ShedAt: sent.Add(shedAfter), Due: sent.Add(deadline)})
						switch took := clock.Now().Sub(sent); {
						case took > deadline:
							late.Add(1)
						case !wasShed:
							passed.Add(1)
						case took >= shedAfter:
							shed.Add(1)
						default:
							t.Errorf("one was shed after %v", took)
						}
					}
				})
			}
			flood.Wait()
			if passed.Load() < 4000 || shed.Load() == 0 || (late.Load() == 0) != allOnTime {
				t.Errorf("on %d connections, %d passed in time, %d were shed and %d were late", connections, passed.Load(), shed.Load(), late.Load())
			}
			time.Sleep(3 * round)
			turnstile.mu.Lock()
			defer turnstile.mu.Unlock()
			if len(turnstile.lines)+len(turnstile.expiring) > 0 {
				t.Errorf("%d lines and %d visits are left", len(turnstile.lines), len(turnstile.expiring))
			}
		})
	}
}

func TestACallerThatAsksOneAtATimeNeverWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turnstile := NewTurnstile(32, func() { time.Sleep(5 * time.Millisecond) })
		for i := range 1000 {
			asked := time.Now()
			if turnstile.Pass(Visit{Caller: Caller{Owner: "desk"}, Pace: 1, AsideAt: clock.Now(), ShedAt: clock.Never}); time.Since(asked) > 0 {
				t.Fatalf("request %d waited", i)
			}
			time.Sleep(time.Millisecond)
		}
		time.Sleep(time.Second)
	})
}

// Every 100 ms the server gets a core, and finds 100 requests. Its rounds of 32 would pass a third of them.
func TestSlowRoundsDoNotHoldALightCallerUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stall = 100 * time.Millisecond
		turnstile := NewTurnstile(32, func() { time.Sleep(stall) })
		var callers sync.WaitGroup
		for range 50 {
			time.Sleep(stall + time.Millisecond)
			for range 100 {
				callers.Go(func() {
					asked := time.Now()
					if turnstile.Pass(Visit{Caller: Caller{Owner: "scripts"}, Pace: 1, AsideAt: clock.Never, ShedAt: clock.Never}); time.Since(asked) > stall {
						t.Errorf("a request waited for %v", time.Since(asked))
					}
				})
			}
		}
		callers.Wait()
		time.Sleep(time.Second)
	})
}
