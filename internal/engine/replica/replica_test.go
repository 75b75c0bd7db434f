package replica

import (
	"slices"
	"testing"
	"time"
)

func TestBatchIsAppliedOnlyOnceAMajorityHoldsIt(t *testing.T) {
	g := newRig(t, five...)
	for _, other := range five[2:] {
		g.part(1, other, true)
		g.part(2, other, true)
	}
	g.write(1, 7)
	g.pass(time.Second)
	g.expect(1)
	g.expect(2)
	g.part(1, 3, false)
	g.pass(50 * tick)
	for _, server := range five {
		g.expect(server, 7)
	}
}

func TestBarrierTakesOneRoundTripWhileAMinorityIsLost(t *testing.T) {
	g := newRig(t, five...)
	g.part(1, 2, true)
	g.part(1, 3, true)
	g.part(1, 5, true)
	g.write(1, 7) // Only the two that are about to stop will hold it.
	g.pass(tick + tick)
	g.servers[1].stopped, g.servers[4].stopped = true, true
	if !g.confirms(2, 3*tick) {
		t.Error("the barrier waited")
	}
	if g.servers[5].stopped = true; g.confirms(2, time.Second) {
		t.Error("two of five passed a barrier")
	}
}

func TestBatchOfALostServerIsPassedOnByAnother(t *testing.T) {
	g := newRig(t, three...)
	g.part(1, 3, true)
	g.write(1, 7)
	g.pass(3 * tick)
	g.expect(1, 7)
	if g.servers[1].stopped = true; !g.confirms(3, 3*BeatEvery) {
		t.Error("the barrier did not pass")
	}
	g.expect(3, 7)
}

func TestRestartedServerCountsOnlyOnceAMajorityOfTheOthersHasHeardIt(t *testing.T) {
	g := newRig(t, three...)
	g.write(1, 7)
	g.pass(10 * tick)
	g.servers[1].stopped = true
	g.start(2)
	if g.confirms(3, time.Second) || g.servers[2].Live() {
		t.Error("a server that has lost its memory made up a majority")
	}
	if g.servers[1].stopped = false; !g.confirms(2, 100*tick) {
		t.Error("it did not join")
	}
	g.expect(2, 7)
}

func TestServersThatRestartTogetherDoNotCopyFromEachOther(t *testing.T) {
	g := newRig(t, five...)
	g.write(3, 7)
	g.pass(50 * tick)
	g.start(1)
	g.start(2)
	for _, other := range five[2:] {
		g.servers[other].stopped = true
	}
	if g.pass(50 * tick); g.servers[1].copies+g.servers[2].copies > 0 {
		t.Error("one copied the other's empty memory")
	}
	for _, other := range five[2:] {
		g.servers[other].stopped = false
	}
	g.pass(50 * tick)
	g.expect(1, 7)
	g.expect(2, 7)
}

func TestServerThatIsBehindWhatIsKeptCopiesAfresh(t *testing.T) {
	for pause, copies := range map[time.Duration]int{keepFor / 2: 0, 2 * keepFor: 1} {
		g := newRig(t, three...)
		g.servers[3].stopped = true
		g.pass(time.Second)
		g.write(1, 7)
		g.pass(pause)
		if g.servers[3].stopped = false; !g.confirms(3, 100*tick) || g.servers[3].copies != copies {
			t.Errorf("after a pause of %v it is live (%t), with %d copies", pause, g.servers[3].Live(), g.servers[3].copies)
		}
		g.expect(3, 7)
	}
}

func TestRestartsLeaveNoStreamOrEntryBehind(t *testing.T) {
	g := newRig(t, three...)
	for i := range 12 {
		g.write(1+i%3, uint32(i))
		g.pass(10 * tick)
		g.start(1 + i%3)
		g.pass(100 * tick)
	}
	for n, s := range g.servers {
		if len(s.applied) != 12 || slices.ContainsFunc(s.streams, func(s *stream) bool { return s.held() > 0 }) {
			t.Errorf("server %d has applied %d batches, and keeps %+v", n, len(s.applied), s.positions())
		}
	}
}

func TestLaterGenerationEndsAReplica(t *testing.T) {
	g := newRig(t, three...)
	g.members.Generation++
	g.start(1)
	if g.pass(BeatEvery); g.confirms(2, time.Second) || g.servers[3].Live() {
		t.Error("the old generation goes on")
	}
}

func TestSameGenerationOfAnotherGroupIsNotHeard(t *testing.T) {
	g := newRig(t, three...)
	g.members.Group++
	g.run(Identity{1, 1}, true)
	g.run(Identity{2, 1}, true)
	if g.pass(time.Second); g.confirms(3, time.Second) || g.servers[3].Within(g.members) {
		t.Error("a server that was left behind takes the new group for its own")
	}
	if !g.confirms(1, time.Second) {
		t.Error("the new group passes no barrier")
	}
}

func TestOnlyAMajoritySuspectsAServer(t *testing.T) {
	g := newRig(t, three...)
	serves := func(asked, server int) bool { return g.servers[asked].Serving(g.servers[asked].now, server) }
	g.part(1, 2, true)
	if g.pass(time.Second); !serves(1, 2) || !serves(2, 1) || !serves(3, 1) {
		t.Error("one cut link put a server out of service")
	}
	g.part(1, 3, true)
	if g.pass(SuspectAfter + 2*BeatEvery); serves(2, 1) || serves(3, 1) || !serves(1, 2) {
		t.Error("the wrong side has the field")
	}
}

func TestBatchesOutliveAllTheServersThatHeldThem(t *testing.T) {
	g := newRig(t, three...)
	for _, voters := range [][]int{{2, 3, 4}, {3, 4, 5}, {4, 5, 6}} {
		g.write(voters[0]-1, uint32(voters[0]))
		g.start(voters[2])
		g.setVoters(append([]int{voters[0] - 1}, voters...)...)
		g.pass(100 * tick)
		g.setVoters(voters...)
		g.pass(20 * tick)
		delete(g.servers, voters[0]-1)
	}
	if g.servers[4].stopped = true; !g.confirms(6, 3*tick) {
		t.Error("two of the new three passed no barrier")
	}
	g.expect(6, 2, 3, 4)
}

func TestServerThatWasAddedAndRemovedUnseenIsNotLeftOnTheList(t *testing.T) {
	g := newRig(t, three...)
	g.start(4)
	g.members.Voters = List{g.members.Voters.Index + 1, []int{1, 2, 3, 4}}
	g.servers[1].Configure(g.members)
	g.servers[1].Beat(g.servers[1].now.Add(BeatEvery))
	delete(g.servers, 1)
	g.setVoters(three...)
	if g.pass(100 * tick); !slices.Equal(g.servers[2].Servers(), three) {
		t.Errorf("the servers are %v", g.servers[2].Servers())
	}
}

func TestNewServerThatMissedAllOfARetiredStreamCopiesAfresh(t *testing.T) {
	g := newRig(t, three...)
	g.start(4)
	g.pass(50 * tick)
	for _, server := range three {
		g.part(server, 4, true)
	}
	g.write(1, 7)
	g.pass(10 * tick)
	g.start(1)
	g.pass(100 * tick)
	g.setVoters(1, 2, 3, 4)
	if clear(g.cut); !g.confirms(4, 100*tick) {
		t.Error("it passed no barrier")
	}
	g.expect(4, 7)
}

func TestInventoryWaitsForASlowServerButNotForEver(t *testing.T) {
	g := newRig(t, three...)
	g.servers[1].Built(g.servers[1].now, 1)
	g.servers[2].Built(g.servers[2].now, 1)
	if g.pass(buildPatience - time.Second); g.servers[1].Agreed() != 0 || !g.confirms(3, 3*tick) {
		t.Error("the slow server was not waited for")
	}
	if g.pass(2 * time.Second); g.servers[1].Agreed() != 1 || g.confirms(3, time.Second) {
		t.Error("the slow server holds up the others, or goes on with the old inventory")
	}
}

func TestServerThatJoinsWithANewerInventoryConfirmsNothingUntilItIsAgreed(t *testing.T) {
	g := newRig(t, three...)
	g.start(3)
	s := g.servers[3]
	s.built, s.wanted, s.using = 1, 1, 1
	g.pass(followPatience / 2)
	if confirmed := s.Confirmed(); !s.Live() || s.Agreed() != 0 || confirmed >= 0 {
		t.Errorf("live: %t, with version %d agreed and %v confirmed", s.Live(), s.Agreed(), confirmed)
	}
	if !g.confirms(3, 2*followPatience) {
		t.Error("it confirms nothing once the others have followed")
	}
}

// Server 1 hears that 2 holds its batch. Then 2 restarts, and joins by way of three servers that lack it. One of those gets it later.
func TestPositionIsNotCountedWithOneThatARestartHasLost(t *testing.T) {
	g := newRig(t, five...)
	for _, other := range five[2:] {
		g.part(1, other, true)
		g.part(2, other, true)
	}
	g.write(1, 7)
	g.pass(10 * tick)
	g.start(2)
	clear(g.cut)
	for _, other := range five[1:] {
		g.part(1, other, true)
	}
	g.pass(50 * tick)
	for _, other := range []int{2, 4, 5} {
		g.part(3, other, true)
	}
	g.part(1, 3, false)
	g.pass(50 * tick)
	if g.expect(1); !g.confirms(2, 10*tick) {
		t.Error("the three that lack the batch passed no barrier")
	}
}

func TestServerThatIsDeafToAnotherDoesNotUnseatIt(t *testing.T) {
	g := newRig(t, 1, 2, 3)
	for batch := range uint32(2 * keepFor / tick) {
		g.cut[[2]int{2, 3}] = time.Duration(batch)*tick < keepFor+time.Second
		g.write(3, batch)
		if g.pass(tick); !g.servers[2].Live() || g.servers[2].copies > 0 {
			t.Fatalf("after %v the healthy server started over", time.Duration(batch)*tick)
		}
	}
}

func TestServerCopiesOnlyFromOneThatHearsIt(t *testing.T) {
	g := newRig(t, 1, 2, 3, 4, 5)
	g.start(5)
	g.pass(50 * tick)
	g.cut[[2]int{5, 1}] = true
	g.pass(2 * giveUpAfter)
	s := g.servers[5]
	s.startOver()
	if s.Advance(s.now); s.source == nil || s.source.Server == 1 {
		t.Errorf("its source is %+v", s.source)
	}
}
