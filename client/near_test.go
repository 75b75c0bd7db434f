package client

import (
	"testing"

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
