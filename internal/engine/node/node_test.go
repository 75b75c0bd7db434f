package node

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/wire"
)

func TestNodeRefusesUntilItIsAdmitted(t *testing.T) {
	g := newRig(t, 1)
	g.run(1)
	if reply := g.ask(1); reply.Reason != api.NoQuorum || !reply.Unbounded() || reply.Sensors != 0 {
		t.Errorf("got %+v", reply)
	}
}

func TestProbesOfOneServerAnswerTheOthers(t *testing.T) {
	g := newRig(t, 2)
	g.mustAnswer(1)
	g.mustAnswer(2)
	g.mustAnswer(3)
	if probes := g.field.Totals().Probes; probes != 2*perStation {
		t.Errorf("%d probes were sent", probes)
	}
}

func TestRestartedServersCopyAllTheEvidenceAtNoCostToTheField(t *testing.T) {
	g := newRig(t, 2*copySensors/perStation)
	g.mustAnswer(1)
	probes, snapshots, parts := g.field.Totals().Probes, g.snapshots, 0
	g.lose = func(_, _ int, m *Message) bool {
		if m.Copy != nil {
			parts++
		}
		return m.Copy != nil && parts == 2
	}
	for server := 1; server <= 3; server++ {
		g.restart(server)
		g.pass(2 * askCopyAgain)
		g.mustAnswer(server)
	}
	if more := g.field.Totals().Probes - probes; more > 0 || g.snapshots > snapshots || parts < 7 {
		t.Errorf("copies in %d parts took %d probes and %d snapshots", parts, more, g.snapshots-snapshots)
	}
}

func TestServerThatJoinsTellsOfTheExcursionsThatOnlyItHasStored(t *testing.T) {
	for _, stationIsAway := range []bool{true, false} {
		g := newRig(t, 1)
		if g.mustAnswer(1); stationIsAway {
			g.tapUp = func(up *wire.Up) { up.Frames = nil }
			g.members.Generation++
			g.admit(2, true)
			g.admit(3, true)
		}
		g.members.Starts = slices.Clone(g.members.Starts)
		g.members.Starts[0].Start++
		g.run(1)
		g.servers[0].SetRecalled(&breach.Ledger{Breaches: []breach.Breach{{Key: breach.Key{ID: "m00000"}, Stretch: &breach.Stretch{Low: 150, High: 150}}}})
		g.admit(1, false)
		g.pass(time.Second)
		for _, s := range g.servers {
			if known := s.Stretched().Excursions(); (len(known) == 1) != stationIsAway {
				t.Errorf("with the station away (%v), server %d has %v", stationIsAway, s.Self, known)
			}
		}
	}
}

func TestCopyWaitsForABarrier(t *testing.T) {
	g := newRig(t, 1)
	g.lose = func(from, to int, m *Message) bool {
		if m.Copy != nil {
			t.Fatalf("server %d sent a copy, although it cannot know what the other has applied", from)
		}
		return from != 3 && to != 3
	}
	g.restart(3)
	g.pass(time.Second)
}

func TestNewGenerationStartsFromSnapshots(t *testing.T) {
	g := newRig(t, 2)
	before, snapshots := g.mustAnswer(1), g.snapshots
	g.members.Generation++
	if g.admit(1, true); g.ask(2).Reason != api.NoQuorum {
		t.Error("a server went on in the old generation")
	}
	g.admit(2, true)
	g.pass(200 * rigTick)
	if after := g.mustAnswer(2); after.Version <= before.Version || g.snapshots != snapshots+2 {
		t.Errorf("version %d came after %d, and %d snapshots", after.Version, before.Version, g.snapshots-snapshots)
	}
}

func TestVersionNeverFallsBetweenServersWhoseWallClocksDiffer(t *testing.T) {
	g := newRig(t, 1)
	for i, s := range g.servers {
		s.SetWallClock(g.now, 1_800_000_000_000-int64(i)*time.Hour.Milliseconds())
	}
	var last uint64
	for i := range 6 {
		reply := g.mustAnswer(1 + i%3)
		if reply.Version < last || reply.Version >= 1<<53 {
			t.Errorf("version %d came after %d", reply.Version, last)
		}
		last = reply.Version
	}
}

func TestIsolatedServerWarnsCallersFirstAndAsksForAGenerationLast(t *testing.T) {
	g := newRig(t, 1)
	s := g.servers[0]
	g.isolate(1)
	if g.pass(50 * rigTick); s.Answering(g.now) || !s.Ready(g.now) {
		t.Error("it should keep its queries, and send new ones elsewhere")
	}
	if g.pass(outOfTouch); s.Ready(g.now) || g.ask(1).Reason != api.NoQuorum || s.renewals > 0 {
		t.Error("it should refuse, and no more")
	}
	if g.pass(renewAfter); s.renewals != 1 {
		t.Errorf("it asked for %d generations", s.renewals)
	}
	g.mustAnswer(2)
}

func TestLongWaitForAdmissionIsNoPause(t *testing.T) {
	g := newRig(t, 1)
	g.isolate(1)
	g.run(1)
	g.pass(2 * renewAfter)
	g.admit(1, true)
	if g.pass(renewAfter + outOfTouch); g.servers[0].Ready(g.now) || g.servers[0].renewals == 0 {
		t.Error("it has not noticed that it is alone")
	}
}

func TestServerThatWakesAnswersAndAsksForNoGeneration(t *testing.T) {
	g := newRig(t, 1)
	s := g.servers[0]
	s.stopped = true
	g.pass(2 * renewAfter)
	g.mustAnswer(2)
	s.stopped = false
	if g.mustAnswer(1); s.renewals > 0 {
		t.Error("it held its own pause against the others")
	}
}

func TestInventoryIsUsedOnceAllHaveBuiltItAndKeepsTheEvidence(t *testing.T) {
	g := newRig(t, 1)
	g.mustAnswer(1)
	probes := g.field.Totals().Probes
	for i, s := range g.servers {
		if g.pass(100 * rigTick); g.servers[0].Grid.Version != 1 {
			t.Fatalf("it was used when %d servers had built it", i)
		}
		s.Built(g.now, Prepare(g.catalog, 2, s.Grid))
	}
	g.pass(10 * rigTick)
	for i, s := range g.servers {
		if g.mustAnswer(i + 1); s.Grid.Version != 2 || g.field.Totals().Probes > probes {
			t.Errorf("server %d uses version %d, after %d more probes", i+1, s.Grid.Version, g.field.Totals().Probes-probes)
		}
	}
}

func TestServerThatWakesInvitesQueriesOnlyOnceItHasSettled(t *testing.T) {
	g := newRig(t, 1)
	s := g.servers[0]
	g.mustAnswer(1)
	s.stopped = true
	g.pass(wire.IdlePing + time.Second)
	s.stopped = false
	// Its peers' beats come, but bring nothing of what it has missed.
	g.lose = func(_, to int, m *Message) bool {
		if to == 1 && m.Beat != nil {
			m.Beat.Runs = nil
		}
		return false
	}
	if g.pass(600 * rigTick); !s.Ready(g.now) || s.Answering(g.now) {
		t.Errorf("with a backlog, it is ready: %v, and invites queries: %v", s.Ready(g.now), s.Answering(g.now))
	}
	g.lose = nil
	if g.pass(50 * rigTick); !s.Answering(g.now) {
		t.Error("it never invites queries")
	}
}

func TestServerThatWasPausedDoesNotReportTheFieldLost(t *testing.T) {
	for _, pause := range []time.Duration{4 * time.Second, 20 * time.Second} {
		g := newRig(t, 2)
		s := g.servers[0]
		s.stopped = true
		g.pass(pause)
		s.stopped = false
		if g.pass(2 * time.Second); len(s.reportedLost) > 0 || !s.Ready(g.now) {
			t.Errorf("after %v it reported %v", pause, s.reportedLost)
		}
	}
}

func TestServerThatWasAwayInvitesNoQueriesWhileItIsBehind(t *testing.T) {
	g := newRig(t, 1)
	s := g.servers[0]
	g.mustAnswer(1)
	s.awayAt, s.framesWait = g.now.Add(-time.Minute), true
	if s.settle(false); s.Answering(g.now) {
		t.Error("it invites queries while frames wait")
	}
	s.awayAt, s.framesWait = s.replica.Confirmed().Add(-rigTick), false
	for _, behind := range []bool{true, false} {
		s.behind = behind
		if s.settle(false); s.Answering(g.now) == behind {
			t.Errorf("it is behind: %v, and invites queries: %v", behind, s.Answering(g.now))
		}
	}
}
