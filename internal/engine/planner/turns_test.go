package planner

import (
	"testing"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/waiting"
	"halden.example/bracket/internal/model/clock"
)

func TestInstantIsRecentHoweverLongAQueryHasWaited(t *testing.T) {
	b := newBench(t, within(1))
	b.runUntil(4 * time.Second)
	sent := b.now.Add(-2 * time.Second)
	if at := b.instantFor([]*waiter{{sent: sent, arrived: sent, notBefore: sent}}); b.now.Sub(at) != oldestInstant {
		t.Errorf("it is %v old", b.now.Sub(at))
	}
}

func TestInstantIsNotFromBeforeItsGeneration(t *testing.T) {
	b := newBench(t, within(1))
	b.runUntil(4 * time.Second)
	sent, afresh := b.now.Add(-100*ms), evidence.NewStore(b.store.Inventory, b.store.Layout)
	afresh.Open(b.now)
	b.Use(b.now, b.catalog, afresh)
	if at := b.instantFor([]*waiter{{sent: sent, arrived: sent, notBefore: sent}}); at != b.now {
		t.Errorf("it is %v old", b.now.Sub(at))
	}
}

// busyBench has so many rounds under way. Each waits for a slow probe, and takes a whole slice to look at.
func busyBench(t *testing.T, rounds int) *bench {
	b := newBench(t, within(5).away(900*ms), within(1).around(20))
	b.runUntil(2600 * ms)
	for i := range rounds {
		b.Ask(b.now, 0, Ask{Request: request("sum(load)", 0, 2000<<i), Left: 1900 * ms}, clock.Never)
	}
	b.step()
	b.slowly()
	return b
}

func TestRoundsUnderWayDoNotKeepANewQueryOut(t *testing.T) {
	b := busyBench(t, 2)
	for _, r := range b.rounds {
		r.nextLook = b.now.Add(-time.Second)
	}
	b.Ask(b.now, 0, Ask{Request: request(`sum(load{station="m001"})`, 5, 1000), Left: 965 * ms}, clock.Never)
	if b.step(); !b.answersSum() {
		t.Error("it was not begun")
	}
}

func TestCheapRoundIsLookedAtBeforeADearOne(t *testing.T) {
	b := busyBench(t, 2)
	dear, cheap := b.rounds[0], b.rounds[1]
	dear.took, dear.nextLook, cheap.nextLook = longestSlice, b.now, b.now
	if b.step(); dear.nextLook > b.now || cheap.nextLook <= b.now {
		t.Error("the dear one went first")
	}
}

func TestManyRoundsWithSlackAreEachLookedAtLessOften(t *testing.T) {
	b := busyBench(t, 5)
	r := b.rounds[0]
	r.nextLook = b.now.Add(-time.Second)
	if b.step(); r.nextLook.Sub(b.now) < 5*lookShare*longestSlice {
		t.Errorf("the next look is in %v", r.nextLook.Sub(b.now))
	}
}

func TestLongDeadlineIsNotKeptWaitingForSecondsByAFlood(t *testing.T) {
	b := newBench(t, within(1))
	b.runUntil(2100 * ms)
	b.slowly()
	b.Ask(b.now, 0, Ask{Request: request("sum(load)", 5, 60_000), Left: 59 * time.Second}, clock.Never)
	for range 200 {
		b.askAll(3, "flood", 200)
		b.step()
	}
	if !b.answersSum() {
		t.Error("it is still waiting")
	}
}

func TestQueryThatHasLostItsRoundGoesBeforeNewOnes(t *testing.T) {
	b := newBench(t, within(1))
	w := waiter{arrived: b.now, Deadline: waiting.In(b.now, time.Second, 0), payer: b.shares.of("", "")}
	begun := w
	if begun.rounds = 1; begun.turn(b.now, 0) >= w.turn(b.now, 0) {
		t.Error("it waits its turn again")
	}
}

func TestLoneClientIsNotHeldBackByItsOwnUseOfTime(t *testing.T) {
	b := newBench(t, within(1))
	b.runUntil(2100 * ms)
	b.askAll(1, "", 150)
	b.shares.of("", "").client.used, b.confirmed.At = time.Second, b.now.Add(ms)
	if tasks := b.dueLanes(b.now, b.now, nil); len(tasks) != 1 || tasks[0].turn > 10*ms {
		t.Errorf("its turn is %+v", tasks)
	}
}

func TestQueryThatHasLostItsRoundKeepsItsInstant(t *testing.T) {
	b := newBench(t, within(5).away(900*ms))
	b.send(2600*ms, request("sum(load)", 0, 2000))
	b.runUntil(3200 * ms)
	instant, next := b.rounds[0].instant.At, evidence.NewStore(b.store.Inventory, b.store.Layout)
	next.Succeed(b.now, b.store)
	b.Use(b.now, b.catalog, next)
	if b.step(); b.rounds[0].instant.At != instant {
		t.Errorf("it has moved by %v", b.rounds[0].instant.At.Sub(instant))
	}
}
