package station

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

func (y *yard) push() {
	y.Report(y.now, 0, &wire.Report{Seq: y.stations[0].members[0].seq + 1, Pushed: true, Values: []float64{1}})
	y.pass(time.Millisecond)
}

// answerPings has every server answer at once, for so long.
func (y *yard) answerPings(lasting time.Duration) {
	for end := y.now.Add(lasting); y.now < end; y.pass(time.Millisecond) {
		pinged := y.pinged()
		y.sent, y.sentOn = nil, nil
		for _, link := range pinged {
			answer := status(link)
			answer.Stations = 1
			y.Receive(y.now, link, answer)
		}
	}
}

func TestHostStartsOnItsFirstChoiceAlthoughAnotherGreetsSooner(t *testing.T) {
	home, y := newYard().inUse, &yard{}
	y.start(Config{Stations: []string{"s"}, Servers: 3, Driver: y, Uplink: y})
	for i := range 3 {
		link := (home + 1 + i) % 3
		y.Receive(y.now, link, status(link))
		y.pass(100 * time.Millisecond)
	}
	if y.inUse != home || y.moves != 1 {
		t.Errorf("it uses link %d after %d moves, and its first choice is %d", y.inUse, y.moves, home)
	}
}

func TestHostUsesANearServerForAsLongAsThatServes(t *testing.T) {
	for near := range 3 {
		y := &yard{}
		y.start(Config{Stations: []string{"s"}, Servers: 3, Near: []int{near}, Driver: y, Uplink: y})
		for link := range 3 {
			y.Receive(y.now, link, status(link))
		}
		y.pass(time.Millisecond)
		first := y.inUse
		y.Receive(y.now, near, nil)
		y.pass(time.Millisecond)
		away := y.inUse
		y.Receive(y.now, near, status(near))
		if y.answerPings(3 * firstReturn); first != near || away == near || y.inUse != near {
			t.Errorf("link %d is near, and it used %d, %d and %d", near, first, away, y.inUse)
		}
	}
}

func TestHostThatNobodyGreetsKeepsAskingAndThenDialsAgain(t *testing.T) {
	y := &yard{}
	y.start(Config{Stations: []string{"s"}, Servers: 3, Driver: y, Uplink: y})
	if y.pass(redialAfter + time.Second); !slices.Equal(y.redialed, []int{0, 1, 2}) {
		t.Errorf("it dialled %v again", y.redialed)
	}
}

func TestHostSaysSoWhileTheServersStayBelowItsGeneration(t *testing.T) {
	const seen = 1<<45 + 1
	y, said := &yard{}, 0
	y.start(Config{Stations: []string{"s"}, Servers: 3, Driver: y, Uplink: y, Generation: seen, Ahead: func(own, served uint64) {
		if said++; own != seen || served != status(0).Generation {
			t.Errorf("it told of %d and %d", own, served)
		}
	}})
	for want, wait := range []time.Duration{passWithin, 3 * time.Second, aheadEvery} {
		if y.answerPings(wait); said != want {
			t.Errorf("by %v it had said so %d times, want %d", y.now.Sub(0), said, want)
		}
	}
}

func TestHostLeavesALinkAtOnceThatClosesOrStopsServing(t *testing.T) {
	for _, closes := range []bool{true, false} {
		y := newYard()
		y.push()
		first, news := y.inUse, status(y.inUse)
		if news.Serving = false; closes {
			news = nil
		}
		y.frames()
		y.Receive(y.now, first, news)
		if y.pass(time.Millisecond); y.inUse == first || len(y.frames()) != 1 {
			t.Errorf("it uses link %d, or has not sent its frame again", y.inUse)
		}
	}
}

func TestLinkThatServesAgainGetsWhatItMayHaveDropped(t *testing.T) {
	y := newYard()
	y.push()
	for link := range y.links {
		y.Receive(y.now, link, nil)
	}
	y.pass(time.Millisecond)
	y.frames()
	y.Receive(y.now, y.inUse, status(y.inUse))
	if y.pass(time.Millisecond); len(y.frames()) != 1 {
		t.Error("the frame was not sent again")
	}
}

func TestProbesAreNoSignThatTheHostIsHeard(t *testing.T) {
	y := newYard()
	y.push()
	for range 100 {
		y.order(wire.Order{Commands: []wire.Command{{Probe: true}}})
		y.pass(10 * time.Millisecond)
	}
	if len(y.pinged()) < 4 {
		t.Errorf("it pinged only %v", y.pinged())
	}
}

func TestServerOfAnOlderGenerationIsToldOfTheNewer(t *testing.T) {
	y := newYard()
	spare := (y.inUse + 1) % 3
	restored := status(spare)
	restored.Generation--
	y.Receive(y.now, spare, restored)
	if y.Receive(y.now, spare, restored); !slices.Equal(y.pinged(), []int{spare}) || y.sent[0].Generation != firstGeneration {
		t.Errorf("it pinged %v", y.pinged())
	}
}

func TestHostThatHasLongBeenHomeReturnsSoonAgain(t *testing.T) {
	y := newYard()
	home := y.inUse
	y.homeGap = 16 * firstReturn
	y.answerPings(5 * time.Minute)
	call := status((home + 1) % 3)
	call.Call = true
	y.Receive(y.now, (home+1)%3, call)
	if y.answerPings(2*firstReturn + time.Second); y.inUse != home || y.moves != 3 {
		t.Errorf("it uses link %d after %d moves", y.inUse, y.moves)
	}
}

func TestPatienceIsSwayedNeitherByOneOutageNorByALongSilence(t *testing.T) {
	quick, slow := newYard(), newYard()
	quick.converse(30*time.Second, 2*time.Millisecond)
	if quick.converse(time.Millisecond, 5*time.Second); quick.waits.patience() > 200*time.Millisecond {
		t.Errorf("one outage made a quick link's patience %v", quick.waits.patience())
	}
	slow.converse(5*time.Second, 600*time.Millisecond)
	slow.answerPings(time.Minute)
	if slow.converse(time.Millisecond, 100*time.Millisecond); slow.waits.patience() < 500*time.Millisecond {
		t.Errorf("a silence made a slow link's patience %v", slow.waits.patience())
	}
}

func TestManyStationsSayHelloInSeveralMessagesAndAgainAfterAMove(t *testing.T) {
	y, names := &yard{}, []string(nil)
	for i := range wire.BatchEntries + 1 {
		names = append(names, strconv.Itoa(i))
	}
	y.start(Config{Stations: names, Servers: 2, Driver: y, Uplink: y})
	for link := range 2 {
		y.Receive(y.now, link, status(link))
	}
	for range 2 {
		y.pass(5 * time.Millisecond)
		if slices.ContainsFunc(y.sent, func(up *wire.Up) bool { return len(up.Frames) > wire.BatchEntries }) || len(y.frames()) != len(names) {
			t.Fatal("a message is too large, or a station has not said hello")
		}
		y.Receive(y.now, y.inUse, nil)
	}
}

func TestHostMovesOnlyToALinkThatIsMuchQuicker(t *testing.T) {
	for took, moves := range map[time.Duration]bool{time.Millisecond: true, 600 * time.Millisecond: false} {
		y := newYard()
		first, spare := y.inUse, (y.inUse+1)%3
		for y.push(); !slices.Contains(y.pinged(), spare); {
			y.pass(time.Millisecond)
		}
		y.pass(took)
		if y.Receive(y.now, spare, status(spare)); (y.inUse != first) != moves {
			t.Errorf("after an answer in %v, whether it moved is not %t", took, moves)
		}
	}
}

func TestHostThatHasLostEveryServerPingsThemInTurn(t *testing.T) {
	y := newYard()
	y.push()
	for link := range y.links {
		y.Receive(y.now, link, nil)
	}
	if y.pass(10 * searchEvery); len(y.pinged()) > 10+len(y.links) {
		t.Errorf("it pinged %v", y.pinged())
	}
	y.frames()
	if y.Receive(y.now, 0, status(0)); !slices.Contains(y.pinged(), 1) || !slices.Contains(y.pinged(), 2) {
		t.Errorf("having found one server, it pinged %v", y.pinged())
	}
}

func TestHostLeavesItsServersGapBetweenMessages(t *testing.T) {
	y := newYard()
	busy := status(y.inUse)
	busy.Gap = 20 * time.Millisecond
	y.Receive(y.now, y.inUse, busy)
	for _, answers := range []bool{true, false} {
		for range 25 {
			if y.push(); answers {
				answer := *busy
				answer.Orders = []wire.Order{{Station: "s", Ack: y.stations[0].sent}}
				y.Receive(y.now, y.inUse, &answer)
			}
		}
		if frames, want := len(y.frames()), map[bool]int{true: 2, false: 1}[answers]; frames != want {
			t.Errorf("25 pushes, 1 ms apart, left in %d frames and not %d", frames, want)
		}
	}
	if y.pass(busy.Gap); len(y.frames()) > 0 {
		t.Error("it did not wait for an answer")
	}
}

func TestFullMessageIsFollowedWithoutAGap(t *testing.T) {
	y := newYard()
	busy := status(y.inUse)
	busy.Gap = 20 * time.Millisecond
	y.Receive(y.now, y.inUse, busy)
	for range wire.BatchEntries {
		y.Report(y.now, 0, &wire.Report{Seq: y.stations[0].members[0].seq + 1, Pushed: true, Values: []float64{1}})
	}
	y.pass(time.Millisecond)
	if y.push(); len(y.frames()) != 2 {
		t.Error("the rest waited")
	}
}

func TestHostGoesHomeAtOnceIfThatServerWasOnlyLateToAGeneration(t *testing.T) {
	y := newYard()
	home := y.inUse
	for link := range y.links {
		next := status(link)
		next.Generation, next.Serving = firstGeneration+1, link != home
		y.Receive(y.now, link, next)
	}
	y.pass(2 * gatherFor)
	late := status(home)
	late.Generation++
	if y.Receive(y.now, home, late); y.inUse != home {
		t.Errorf("it uses link %d, not %d", y.inUse, home)
	}
}

func TestRestartedHostUsesNoGenerationBelowTheOneThatItRemembers(t *testing.T) {
	for ahead := range uint64(2) {
		y := &yard{}
		y.start(Config{Stations: []string{"s"}, Servers: 3, Driver: y, Uplink: y, Generation: status(0).Generation + ahead})
		y.Receive(y.now, 0, status(0))
		if y.pass(2 * gatherFor); (y.inUse == 0) != (ahead == 0) {
			t.Errorf("%d generations ahead, it uses link %d", ahead, y.inUse)
		}
	}
}

func TestCalledHostWithManyRepliesOnTheirWayMovesOnlyToAQuickerLink(t *testing.T) {
	for pingTakes, moves := range map[time.Duration]bool{time.Millisecond: true, 50 * time.Millisecond: false} {
		y := newYard()
		first, spare := y.inUse, (y.inUse+1)%3
		for range manyReplies {
			y.Report(y.now, 0, &wire.Report{Seq: y.stations[0].members[0].seq + 1, Values: []float64{1}})
			y.pass(time.Millisecond)
		}
		call := status(spare)
		call.Call = true
		if y.Receive(y.now, spare, call); y.inUse != first || !slices.Contains(y.pinged(), spare) {
			t.Fatalf("it uses link %d, and pinged %v", y.inUse, y.pinged())
		}
		y.pass(pingTakes)
		if y.Receive(y.now, spare, status(spare)); (y.inUse == spare) != moves {
			t.Errorf("after a ping of %v it uses link %d, and began on %d", pingTakes, y.inUse, first)
		}
	}
}

// A move would send a snapshot of every station into the same queue.
func TestHostStaysOnALinkThatIsWorkingThroughALongQueue(t *testing.T) {
	y := newYard()
	first, spare := y.inUse, (y.inUse+1)%3
	y.push()
	oldest := y.stations[0].sent
	y.push()
	y.pass(2 * resendFor)
	y.order(wire.Order{Ack: oldest})
	call := status(spare)
	call.Call = true
	y.Receive(y.now, spare, call)
	y.push()
	if y.answerPingsOf(spare, resendFor/2); y.inUse != first {
		t.Fatalf("it has moved to link %d", y.inUse)
	}
	if y.answerPingsOf(spare, 2*resendFor); y.inUse != spare {
		t.Error("it stays although the link has fallen silent")
	}
}

func TestHostThatHasLongWaitedStaysIfItsSpareIsQueuedToo(t *testing.T) {
	y := newYard()
	first, spare := y.inUse, (y.inUse+1)%3
	y.push()
	y.pass(3 * resendFor)
	y.Receive(y.now, spare, status(spare))
	y.links[spare].quickest = time.Millisecond
	for y.links[spare].pingedAt == clock.Never {
		y.pass(time.Millisecond)
	}
	y.pass(2 * queuedAbove)
	if y.Receive(y.now, spare, status(spare)); y.inUse != first {
		t.Fatalf("it has moved to link %d", y.inUse)
	}
	if y.answerPingsOf(spare, 3*resendFor); y.inUse != spare {
		t.Error("it stays although the spare has become quick")
	}
}

// answerPingsOf is answerPings for only one server.
func (y *yard) answerPingsOf(link int, lasting time.Duration) {
	for end := y.now.Add(lasting); y.now < end && y.inUse != link; y.pass(time.Millisecond) {
		if y.links[link].pingedAt != clock.Never {
			y.Receive(y.now, link, status(link))
		}
	}
}
