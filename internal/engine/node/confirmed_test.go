package node

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/replica"
)

// shed returns a server's reply to a query that leaves it no time for a barrier.
func (g *rig) shed(server int) *api.Reply {
	s := g.servers[server-1]
	s.Ask(g.now, uint64(len(s.replies)), Ask{Request: api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: 200}})
	return s.replies[len(s.replies)-1]
}

// leased reports whether a server's status would let its desk give the limits, if a barrier passed.
func (g *rig) leased(server int) bool {
	status := g.servers[server-1].Status(g.now, nil)
	return status.Answering && status.ConfirmsInventory
}

func (g *rig) buildSecond(servers ...int) {
	for _, server := range servers {
		g.servers[server-1].Built(g.now, Prepare(g.catalog, 2, nil))
	}
}

func TestOnlyAConfirmedInventoryBoundsARefusal(t *testing.T) {
	for name, part := range map[string]func(*rig){
		"cut off": func(g *rig) {
			g.isolate(3)
			g.buildSecond(1, 2)
			g.pass(time.Second)
		},
		"just woken": func(g *rig) {
			g.servers[2].stopped = true
			g.buildSecond(1, 2)
			g.pass(time.Second)
			g.servers[2].stopped = false
		},
		"parted from the registry": func(g *rig) {
			g.buildSecond(1, 2)
			g.pass(6 * time.Second)
			if g.servers[2].Answering(g.now) {
				t.Error("a server that lacks the inventory is ready")
			}
		},
	} {
		g := newRig(t, 1)
		g.mustAnswer(3)
		if reply := g.shed(3); reply.Reason != api.Overloaded || !reply.Unbounded() || !g.leased(3) {
			t.Fatalf("with nothing in doubt: %+v", reply)
		}
		part(g)
		if g.servers[0].Grid.Version != 2 || !g.leased(1) {
			t.Fatalf("%s: the majority has not moved on", name)
		}
		if leased, asked := g.leased(3), g.ask(3); leased || !asked.Unbounded() || g.servers[2].Status(g.now, nil).Answering {
			t.Errorf("%s: leased %v, and got %+v", name, leased, asked)
		}
		g.lose = nil
		g.buildSecond(3)
		g.pass(time.Second)
		if g.mustAnswer(3); !g.leased(3) {
			t.Errorf("%s: the inventory is never confirmed again", name)
		}
	}
}

func TestServerLearnsOfItsRemovalFromTheOthersBeats(t *testing.T) {
	g := newRig(t, 1)
	g.servers[2].stopped = true
	g.members.Voters = replica.List{Index: 2, Servers: []int{1, 2}}
	g.admit(1, true)
	g.admit(2, true)
	g.pass(time.Second)
	g.servers[2].stopped = false
	g.pass(100 * time.Millisecond)
	if s := g.servers[2]; !s.Removed() || s.Answering(g.now) || g.servers[0].Removed() {
		t.Errorf("removed: %v, ready: %v", s.Removed(), s.Answering(g.now))
	}
}

func TestFieldLeavesAServerThatLacksTheInventory(t *testing.T) {
	g := newRig(t, 1)
	g.mustAnswer(1)
	gateway := g.servers[0].store.Station(0).Process.Gateway
	other := gateway%3 + 1
	g.buildSecond(other, other%3+1)
	g.pass(6 * time.Second)
	if at := g.servers[other-1].Report(g.now).StationsAt; at[gateway] > 0 || len(at) != 1 {
		t.Errorf("server %d cannot tell the station of new sensors, and the stations are at %v", gateway, at)
	}
}

// Server 1 hears nothing of 3, and so does not wait for it. Then 3 stops hearing 2, just as that builds the inventory.
func TestNoServerConfirmsAnInventoryThatAnotherHasLeft(t *testing.T) {
	g := newRig(t, 1)
	g.lose = func(from, to int, _ *Message) bool { return from+to == 4 }
	g.pass(time.Second)
	g.lose = func(from, to int, _ *Message) bool { return from+to == 4 || to == 3 }
	g.buildSecond(1, 2)
	for range time.Second / rigTick {
		if g.pass(rigTick); g.servers[1].Grid.Version == 2 && g.servers[2].ConfirmsInventory(g.now) {
			t.Fatalf("at %v server 3 confirms the old inventory", g.now)
		}
	}
	if g.servers[0].Grid.Version != 2 {
		t.Error("the majority has not moved on")
	}
}
