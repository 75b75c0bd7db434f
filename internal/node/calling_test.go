package node

import (
	"testing"
	"time"

	"halden.example/bracket/internal/wire"
)

type greeter struct {
	*leader
	greeted map[uint64]int
	// token is the latest request for confirmation.
	token uint64
}

func (g *greeter) Confirm(token uint64) { g.token = token }

func (g *greeter) ToField(link uint64, down *wire.Down) {
	if down.Key != 0 {
		g.greeted[link]++
	}
}

const links = 3000

func newGreeter(t *testing.T) *greeter { return greeterOf(t, links) }

func greeterOf(t *testing.T, count uint64) *greeter {
	g := &greeter{leader: newLeader(t), greeted: map[uint64]int{}}
	g.Follow(g.now, 0)
	g.out = g
	for link := range count {
		g.LinkUp(g.now, 1+link)
	}
	g.Lead(g.now, epoch+1)
	return g
}

// expectRestIn300ms confirms each request 2 ms after it was made.
func (g *greeter) expectRestIn300ms(t *testing.T) {
	t.Helper()
	for step, before := 0, 0; step < 150; step++ {
		if len(g.greeted)-before > links/10 {
			t.Fatalf("step %d greeted %d links", step, len(g.greeted)-before)
		}
		before, g.now = len(g.greeted), g.now.Add(2*time.Millisecond)
		g.Confirmed(g.now, epoch+1, g.token)
		g.Tick(g.now)
	}
	for link := range uint64(links) {
		if g.greeted[1+link] != 1 {
			t.Fatalf("link %d was greeted %d times", 1+link, g.greeted[1+link])
		}
	}
}

func TestNewLeaderGreetsThousandsOfLinksInTurnAndEachOnce(t *testing.T) {
	newGreeter(t).expectRestIn300ms(t)
}

func TestFewLinksAreGreetedInTurnToo(t *testing.T) {
	g := greeterOf(t, 24)
	began := g.now
	for len(g.greeted) < 24 && g.now.Sub(began) < time.Second {
		g.now = g.now.Add(2 * time.Millisecond)
		g.Confirmed(g.now, epoch+1, g.token)
		g.Tick(g.now)
	}
	if took := g.now.Sub(began); took < 40*time.Millisecond || took > 50*time.Millisecond {
		t.Errorf("the greetings took %v", took)
	}
}

func TestGreetingsWaitForAnOverdueConfirmation(t *testing.T) {
	g := newGreeter(t)
	g.pass(time.Second)
	if len(g.greeted) == 0 || len(g.greeted) > links/10 {
		t.Fatalf("%d links were greeted with nothing confirmed", len(g.greeted))
	}
	g.expectRestIn300ms(t)
}

func TestLongStepsDoNotSlowTheGreetings(t *testing.T) {
	g := newGreeter(t)
	for range 30 {
		// A step sees only the confirmations that came before it began, so not one for the step just before.
		seen := g.token
		g.now = g.now.Add(10 * time.Millisecond)
		g.Tick(g.now)
		g.Confirmed(g.now, epoch+1, seen)
	}
	if len(g.greeted) != links {
		t.Fatalf("%d links were greeted in 300 ms", len(g.greeted))
	}
}
