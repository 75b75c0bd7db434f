package gateway

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/wire"
)

func TestIdleProcessPingsOneLinkAndLeavesTheSparesAlone(t *testing.T) {
	s := newSite(t, stations{"a": 1, "b": 1})
	p := s.start(10, "a", "b")
	p.traffic()
	s.pass(20 * wire.IdlePing)
	for link, c := range p.connections {
		if want := map[bool]int{true: 40}[link == s.inUse()]; c.messages > want || c.bytes > 8*want {
			t.Errorf("link %d carried %d messages, of %d bytes in all", link, c.messages, c.bytes)
		}
	}
	if s.store().Lost(s.now, 0) {
		t.Error("the station is lost")
	}
}

func TestCalledProcessSendsItsLostPushAgainAndNothingElse(t *testing.T) {
	s := newSite(t, stations{"a": 1, "b": 1})
	p := s.start(10, "a", "b")
	s.probe("a")
	p.reads(50)
	p.traffic()
	lost := s.inUse()
	p.connections[lost].muteUp = true
	s.pass(period - time.Duration(s.now)%period + 5*time.Millisecond)
	s.servers[lost].dead = true
	s.pass(10 * time.Millisecond)
	// The push, a call, a ping and its answer, the push again and its acknowledgement.
	if messages, _, snapshots := p.traffic(); s.bounds("a", 0, s.now) != interval.Point(50) || messages > 6 || snapshots > 0 {
		t.Errorf("the sensor is in %v, after %d messages and %d snapshots", s.bounds("a", 0, s.now), messages, snapshots)
	}
}

func TestOrdersThatALostServerHeldAreRepeatedByTheNext(t *testing.T) {
	s := newSite(t, stations{"a": 1, "b": 1})
	p := s.start(10, "a", "b")
	s.probe("b")
	s.pass(period)
	lost := s.inUse()
	p.connections[lost].muteDown = true
	s.probe("a")
	s.askVouch("b")
	s.servers[lost].dead = true
	s.pass(15 * time.Millisecond)
	if probed, vouched := s.bounds("a", 0, s.now), s.bounds("b", 0, s.now); probed != interval.Point(10) || vouched.Width() != 2 {
		t.Errorf("the probed sensor is in %v, and the other in %v", probed, vouched)
	}
}

func TestLinkThatCarriesNothingIsLeftAndDialledAgain(t *testing.T) {
	for _, upward := range []bool{true, false} {
		s := newSite(t, stations{"a": 1})
		p := s.start(10, "a")
		s.probe("a")
		home := s.inUse()
		p.connections[home].muteUp, p.connections[home].muteDown = upward, !upward
		p.reads(50)
		p.traffic()
		s.pass(period)
		if _, _, snapshots := p.traffic(); s.inUse() == home || s.bounds("a", 0, s.now) != interval.Point(50) || snapshots > 0 {
			t.Errorf("it uses link %d, sent %d snapshots, and the sensor is in %v", s.inUse(), snapshots, s.bounds("a", 0, s.now))
		}
		if s.pass(time.Minute); p.redials != 1 || s.inUse() != home {
			t.Errorf("after %d redials it uses link %d, not %d", p.redials, s.inUse(), home)
		}
	}
}

func TestProcessGoesHomeMoreSlowlyEachTimeThatFails(t *testing.T) {
	s := newSite(t, stations{"a": 1})
	p := s.start(10, "a")
	home := s.inUse()
	for try := range 4 {
		s.servers[home].dead = true
		s.pass(10 * time.Millisecond)
		s.servers[home].dead = false
		away := time.Duration(0)
		for ; s.inUse() != home && away < 10*time.Minute; away += period {
			s.pass(period)
		}
		if least := 4 * time.Second << try; away < least || away > 2*least+period {
			t.Errorf("on try %d it stayed away for %v, want from %v to twice that", try, away, least)
		}
	}
	if _, _, snapshots := p.traffic(); snapshots != 1 {
		t.Errorf("it sent %d snapshots", snapshots)
	}
}

func TestFrameThatIsLostOnALinkIsAskedForAgain(t *testing.T) {
	s := newSite(t, stations{"a": 1, "b": 1})
	p := s.start(10, "a", "b")
	p.traffic()
	p.says = func(up *wire.Up) { up.Frames, p.says = nil, nil }
	s.probe("a")
	s.askVouch("a")
	if _, _, snapshots := p.traffic(); s.bounds("a", 0, s.now) != interval.Point(10) || snapshots > 0 {
		t.Errorf("the sensor is in %v, after %d snapshots", s.bounds("a", 0, s.now), snapshots)
	}
}

func TestServerThatIsAwayForAWhileTellsOnlyTheLinkInUse(t *testing.T) {
	s := newSite(t, stations{"a": 1})
	p := s.start(10, "a")
	spare := (s.inUse() + 1) % 3
	p.traffic()
	for _, serving := range []bool{false, true} {
		s.servers[spare].SetState(s.now, serving, serving)
		s.pass(100 * time.Millisecond)
	}
	if messages := p.connections[spare].messages; messages > 0 {
		t.Errorf("the spare link carried %d messages", messages)
	}
	for _, link := range []int{spare, s.inUse()} {
		s.servers[link].SetState(s.now, false, false)
	}
	s.pass(10 * time.Millisecond)
	s.expect("a", 0, 10)
}

func TestServerThatIsNotServingGreetsThousandsOfLinksInTurn(t *testing.T) {
	const links = 2000
	s := newSite(t, stations{"a": 1})
	one, c := s.servers[0], &connection{muteDown: true}
	one.SetState(s.now, false, false)
	for number := range uint64(links) {
		one.ends[number] = c
		one.LinkUp(s.now, number)
	}
	if s.pass(links / 2 * tellEvery); c.messages < links/2 || c.messages > links*6/10 {
		t.Errorf("it has greeted %d in half the time", c.messages)
	}
	if s.pass(links * tellEvery); c.messages != links {
		t.Errorf("it has greeted %d", c.messages)
	}
}

func TestFirstServerToServeTellsEveryLinkAtOnce(t *testing.T) {
	const links = 100
	r := newRecorder(t)
	for number := range uint64(links) {
		r.LinkUp(r.now, 1+number)
	}
	r.SetState(r.now, false, false)
	clear(r.sent)
	if r.SetState(r.now, true, true); len(r.sent) != links {
		t.Errorf("it told %d", len(r.sent))
	}
}

func TestOrdersTakeTheLinkInUseWhenAProcessHasTwoToOneServer(t *testing.T) {
	g := newSite(t, stations{"a": 1}).servers[0]
	g.ends[1], g.ends[2] = &connection{muteDown: true}, &connection{muteDown: true}
	hear := func(link, move, want uint64) {
		t.Helper()
		if g.Receive(0, 0, link, &wire.Up{Process: 7, Move: move}); g.byProcess[7].number != want {
			t.Fatalf("after move %d on link %d, orders take link %d", move, link, g.byProcess[7].number)
		}
	}
	g.LinkUp(0, 1)
	g.LinkUp(0, 2)
	hear(1, 1, 1)
	hear(2, 0, 2)
	hear(1, 1, 1)
	hear(2, 0, 1)
	hear(2, 2, 2)
	hear(1, 1, 2)
	if g.LinkDown(2); g.byProcess[7].number != 1 {
		t.Error("the other link was forgotten")
	}
}
