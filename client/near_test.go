package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/api"
)

func TestNearServersAreTriedBeforeAnyOther(t *testing.T) {
	plain, _ := cluster(t, 4)
	servers := plain.Servers()
	c := connect(t, Config{Servers: servers, Near: []string{servers[1], servers[3]}})
	for _, near := range []int{1, 3} {
		if home := c.streamed.homeOf(aQuestion.Query); home != near {
			t.Fatalf("the question goes to server %d, not %d", home, near)
		}
		c.streamed.servers[near].setHealth(down)
	}
	if home := c.streamed.homeOf(aQuestion.Query); home != 0 {
		t.Errorf("with no near server, the question goes to server %d", home)
	}
}

func TestSecondTryStaysNear(t *testing.T) {
	plain, fakes := cluster(t, 3)
	servers := plain.Servers()
	fakes[0].reply.Store(refusal(api.NoQuorum, 9))
	mustAnswer(t, connect(t, Config{Servers: servers, Near: []string{servers[0], servers[2]}}))
	if fakes[2].queries.Load() == 0 {
		t.Error("the other near server was passed over")
	}
}

func TestNearServerMustBeListed(t *testing.T) {
	if _, err := New(Config{Servers: []string{"127.0.0.1:1"}, Near: []string{"127.0.0.1:2"}}); err == nil {
		t.Error("a near server that is not in the list was accepted")
	}
}

// distantCarrier replies a round trip after it is asked.
type distantCarrier struct {
	carrier
	trip time.Duration
}

func (c distantCarrier) ask(caller context.Context, request []byte, deadline time.Time, done func([]byte, error)) {
	time.AfterFunc(c.trip, func() { c.carrier.ask(caller, request, deadline, done) })
}

func TestCentreThatIsLostAtTheLastMomentIsCoveredByAFarServer(t *testing.T) {
	// The far server waits for a barrier, and is busy with the lost centre's links.
	const trip, busy = 20 * time.Millisecond, 20 * time.Millisecond
	p := newPool([]string{"a", "b", "c"}, func(*server) carrier { return cannedCarrier("") })
	far := p.servers[2]
	p.servers[0].near, p.servers[1].near, far.far = true, true, true
	far.carrier = distantCarrier{cannedCarrier(`{"status":"refusal","reason":"overloaded","low":0,"high":9}`), trip + busy}
	far.trips.note(trip)
	synctest.Test(t, func(t *testing.T) {
		reply, err := newRace(p, aQuestion, time.Now().Add(200*time.Millisecond)).run(t.Context())
		if err != nil || reply == nil || reply.High != 9 {
			t.Errorf("got %+v, %v", reply, err)
		}
	})
}
