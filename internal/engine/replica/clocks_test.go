package replica

import (
	"testing"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
)

// witnessWait is how long a new peer may wait for an older one to speak for the time before it.
const witnessWait = time.Second

func (g *rig) suspend(server int, d time.Duration) {
	g.servers[server].suspended = true
	g.pass(d)
	g.servers[server].suspended = false
}

func TestLostTimeIsKnownOrAllowedForByTheNextBarrier(t *testing.T) {
	for _, loss := range []time.Duration{tick, 3 * tick, 10 * tick, 90 * tick, 20 * time.Second} {
		g := newRig(t, three...)
		g.suspend(1, loss)
		passed := g.confirms(1, 10*tick)
		if hidden := g.servers[1].witnesses.Checked(g.servers[1].now).Hidden; !passed || g.servers[1].lost+hidden < loss {
			t.Errorf("of %v, it knows of %v and allows for %v", loss, g.servers[1].lost, hidden)
		}
		if blamed := g.servers[2].lost + g.servers[3].lost; blamed != 0 {
			t.Errorf("after a loss of %v, the others think that they lost %v", loss, blamed)
		}
	}
}

// The first beat to tell of the loss was sent part of the way through it.
func TestLossThatShowsInTwoPartsIsKnownInFull(t *testing.T) {
	g := newRig(t, three...)
	g.part(2, 1, true)
	g.part(2, 3, true)
	g.suspend(2, 600*time.Millisecond)
	g.part(2, 3, false)
	g.suspend(2, 400*time.Millisecond)
	if passed := g.confirms(2, 100*tick); !passed || g.servers[2].lost < time.Second {
		t.Errorf("of a second, it knows of %v", g.servers[2].lost)
	}
}

func TestBatchFromDuringALossOfTimeIsNotDatedInTheFuture(t *testing.T) {
	g := newRig(t, three...)
	g.servers[1].suspended = true
	g.pass(100 * tick)
	g.write(2, 7)
	g.suspend(1, 10*tick)
	g.pass(10 * tick)
	if g.expect(1, 7); len(g.servers[1].applied) == 1 && g.servers[1].applied[0].Sealed.Latest > g.servers[1].now {
		t.Errorf("it is dated %v ahead", g.servers[1].applied[0].Sealed.Latest.Sub(g.servers[1].now))
	}
}

func TestPauseLosesNoTime(t *testing.T) {
	g := newRig(t, three...)
	g.servers[1].stopped = true
	g.pass(3 * time.Second)
	if g.servers[1].stopped = false; !g.confirms(1, 10*tick) || g.servers[1].lost != 0 {
		t.Errorf("it thinks that it lost %v", g.servers[1].lost)
	}
}

// unwitnessedLoss has server 1 lose a second that server 2 cannot tell it of, and then restarts server 3.
func unwitnessedLoss(t *testing.T) *rig {
	g := newRig(t, three...)
	g.part(1, 2, true)
	g.part(1, 3, true)
	g.write(1, 7)
	g.pass(BeatEvery)
	g.suspend(1, time.Second)
	g.start(3)
	g.part(1, 3, false)
	return g
}

func TestPeerThatStartedAfterALossOfTimeIsNoWitness(t *testing.T) {
	g := unwitnessedLoss(t)
	if g.pass(100 * tick); g.confirms(1, 100*tick) && g.servers[1].lost < time.Second {
		t.Error("it passed a barrier with its clock a second behind")
	}
	if g.pass(witnessWait); !g.confirms(1, 100*tick) || g.servers[1].lost < time.Second {
		t.Errorf("it never went on, or allows for only %v", g.servers[1].lost)
	}
}

func TestTimesFromBeforeAPeerWasKnownAreNotTrusted(t *testing.T) {
	g := unwitnessedLoss(t)
	g.pass(100 * tick)
	g.expect(3, 7)
	for _, e := range g.servers[3].applied {
		if e.Sealed.Latest.Sub(e.Sealed.Earliest) < clock.AnyLoss {
			t.Errorf("a batch from before the loss has the time %+v", e.Sealed)
		}
	}
}

func TestBarriersThatCanNeverPassDoNotCrowdOutLaterOnes(t *testing.T) {
	g := unwitnessedLoss(t)
	for range 2 * witnessWait / tick {
		g.servers[1].Confirm()
		g.pass(tick)
	}
	if confirmed := g.servers[1].Confirmed(); g.servers[1].now.Sub(confirmed) > 10*tick {
		t.Errorf("asked for a barrier at every tick, it is confirmed only as of %v", confirmed)
	}
}

// Server 1 is the gateway, and server 3 gets its batch through server 2.
func TestEchoKeepsItsAgeThroughAServerThatStoodStill(t *testing.T) {
	for _, stopped := range []int{1, 2} {
		g := newRig(t, three...)
		g.part(1, 3, true)
		gateway, last := g.servers[1], g.servers[3]
		sent, truly := gateway.now, last.now
		g.pass(20 * tick)
		g.suspend(stopped, 100*tick)
		g.pass(50 * tick)
		gateway.Append(gateway.now, &evidence.Batch{Bytes: 7, Arrivals: []evidence.Arrival{{EchoAge: gateway.now.Sub(sent)}}})
		g.pass(50 * tick)
		g.expect(3, 7)
		for _, e := range last.applied {
			a := e.Batch.Arrivals[0]
			if early := truly.Sub(e.Sealed.Earliest.Add(a.Relayed - a.EchoAge)); a.Undated || early < 0 || early > 5*tick {
				t.Errorf("after server %d stood still, the echo is dated %v early: %+v", stopped, early, a)
			}
		}
	}
}
