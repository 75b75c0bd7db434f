package alarms

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/testkit/testtool"
)

func round(asked clock.Time) Round { return Round{Question: "q", Query: 1, Asked: asked} }

func saysNo(string) Verdict { return Ended }

func lacks(string) Verdict { return Absent }

func news(b *Book) []Alarm {
	all, _ := b.Report(-clock.Never)
	return slices.SortedFunc(slices.Values(all), compare)
}

func TestLedgerKeepsTheGreatestCountWhateverTheOrder(t *testing.T) {
	random, want := rand.New(rand.NewPCG(1, 0)), map[string]Alarm{}
	var ledger Ledger
	book := NewBook()
	for range 500 {
		a := new(Amendment)
		for range random.IntN(6) {
			told := Alarm{Question: "q", Group: fmt.Sprint(random.IntN(40)), Transitions: 1 + random.Uint64N(200)}
			if a.Counted = append(a.Counted, told); told.Transitions > want[told.Group].Transitions {
				want[told.Group] = told
			}
		}
		ledger = ledger.Amended(a)
		book.Use(0, ledger)
		if sorted := slices.SortedFunc(maps.Values(want), compare); !slices.Equal(ledger, sorted) || !slices.Equal(news(book), sorted) {
			t.Fatalf("the ledger has %v and the book %v, want %v", ledger, news(book), sorted)
		}
	}
}

func TestChatterIsToldAsOneCount(t *testing.T) {
	b := NewBook()
	for asked := range clock.Time(100) {
		b.Hold(round(asked), "a", uint64(2*asked+1))
		b.Review(round(asked), saysNo)
	}
	if told := b.Untold(true, false); len(told.Counted) != 1 || told.Counted[0].Transitions != 200 || b.Untold(true, false) != nil {
		t.Errorf("it told %+v", told)
	}
}

func TestAStormIsLoggedInEntriesOfBoundedSize(t *testing.T) {
	const sensors = 48_000
	b, entries := NewBook(), 0
	for i := range sensors {
		b.Hold(round(1), fmt.Sprint("transformer-", i), 1)
	}
	var ledger Ledger
	for told := b.Untold(true, false); told != nil; told = b.Untold(true, false) {
		if size := len(testtool.MustGet(told.MarshalMsg(nil))); size > MaxAmendment {
			t.Fatalf("an entry takes %d bytes", size)
		}
		ledger, entries = ledger.Amended(told), entries+1
		b.Use(2, ledger)
		b.Serve(TellEvery)
	}
	if len(ledger) != sensors || entries > 25 || b.Save(time.Time{}) != nil {
		t.Errorf("%d entries logged %d alarms", entries, len(ledger))
	}
}

func TestANoFromBeforeALearnedHoldDoesNotEndIt(t *testing.T) {
	b := NewBook()
	b.Hear(10, &Amendment{Counted: []Alarm{{"q", "a", 7, 1, false}}})
	for _, asked := range []clock.Time{9, 11} {
		if b.Review(round(asked), saysNo); news(b)[0].IsOn() != (asked == 9) {
			t.Errorf("after a no of %d, it is %+v", asked, news(b))
		}
	}
}

func TestOnlyAnotherQueryEndsTheAlarmOfAGroupWithNoSensors(t *testing.T) {
	b := NewBook()
	b.Hold(round(1), "a", 1)
	if b.Review(round(2), lacks); len(b.On("q")) != 1 {
		t.Error("losing its sensors ended it")
	}
	if b.Review(Round{Question: "q", Query: 2, Asked: 3}, lacks); b.On("q") != nil {
		t.Error("another query left it on")
	}
}

func TestAnEndIsNewsAndThenKeptForADayAndThenForgotten(t *testing.T) {
	for _, logs := range []bool{false, true} {
		b := NewBook()
		var ledger Ledger
		log := func(a *Amendment) {
			if a != nil && logs {
				ledger = ledger.Amended(a)
				b.Use(0, ledger)
			}
		}
		b.Hold(round(1), "ended", 1)
		b.Review(round(2), saysNo)
		b.Hold(round(3), "on", 1)
		for i, step := range []time.Duration{newsLasts - 1, 1, endLasts - newsLasts - 1, 1} {
			log(b.Untold(logs, false))
			b.Serve(step)
			log(b.Forget(true))
			if news, ended := b.Report(-clock.Never); len(news) != []int{2, 1, 1, 1}[i] || len(ended) != []int{0, 1, 1, 0}[i] {
				t.Errorf("logs: %t; after %v it reports %v and %v", logs, b.served, news, ended)
			}
		}
	}
}

func TestEndedAlarmsDoNotPileUp(t *testing.T) {
	b := NewBook()
	for i := range crowded + 1000 {
		b.Hold(round(1), fmt.Sprint(i), 1)
	}
	b.Review(round(2), saysNo)
	b.Serve(newsLasts)
	if b.Forget(true); b.size != crowded {
		t.Errorf("%d are kept", b.size)
	}
}

func TestWhatTheLogLacksOutlastsARestart(t *testing.T) {
	b, next, wall := NewBook(), NewBook(), time.Unix(1_800_000_000, 0)
	b.Hold(round(1), "ended", CountAt(wall.UnixMilli()))
	b.Review(round(2), saysNo)
	b.Hold(round(3), "on", CountAt(wall.UnixMilli()))
	if next.Load(0, wall, b.Save(wall)); len(news(b)) != 2 || !slices.Equal(news(next), news(b)) {
		t.Errorf("%v came back as %v", news(b), news(next))
	}
}

func TestAHoldThatTheLogHasLostIsToldAgain(t *testing.T) {
	b, on := NewBook(), Alarm{"q", "a", 7, 1, false}
	b.Use(0, Ledger{on})
	b.Use(1, nil)
	if told := b.Untold(true, false); told == nil || !slices.Equal(told.Counted, []Alarm{on}) {
		t.Errorf("it told %+v", told)
	}
}

func TestAnEndIsKeptWhileAServerMayNotKnowOfIt(t *testing.T) {
	b, hold := NewBook(), Alarm{"q", "a", 1, 1, false}
	b.Hold(round(1), "a", 1)
	b.Review(round(2), saysNo)
	b.Serve(3 * endLasts)
	b.Forget(false)
	b.Hear(3, &Amendment{Counted: []Alarm{hold}})
	if told := b.Untold(false, false); b.On("q") != nil || told == nil || told.Counted[0].IsOn() {
		t.Errorf("the old hold came back, or its server was told only %+v", told)
	}
}

func TestAServerThatLacksTheLogLearnsOfALoggedEnd(t *testing.T) {
	behind, other := NewBook(), NewBook()
	behind.Use(0, Ledger{{"q", "a", 7, 1, false}, {"q", "b", 7, 1, false}})
	other.Use(0, Ledger{{"q", "a", 8, 1, false}})
	other.Hear(1, behind.Untold(true, true))
	if behind.Hear(2, other.Untold(true, false)); !slices.Equal(behind.On("q"), []string{"b"}) || other.On("q") != nil {
		t.Errorf("they have %v and %v on", behind.On("q"), other.On("q"))
	}
}

func TestAnEndIsNewsAfterARestartOnlyIfItWasBefore(t *testing.T) {
	wall := time.Unix(1_800_000_000, 0)
	isNews := func(saved []Saved, after time.Duration) bool {
		next := NewBook()
		next.Load(0, wall.Add(after), saved)
		return len(news(next)) > 0
	}
	b := NewBook()
	b.Hold(round(1), "a", CountAt(wall.Add(-time.Hour).UnixMilli()))
	b.Review(round(2), saysNo)
	<-b.Unsaved()
	if !isNews(b.Save(wall), time.Hour) {
		t.Error("an outage used up the time for its news")
	}
	b.Serve(newsLasts)
	if b.Forget(true); len(b.Unsaved()) == 0 || isNews(b.Save(wall), 0) {
		t.Error("an old end is news again")
	}
	if isNews([]Saved{{Question: "q", Held: wall.Add(-240 * time.Hour), Cleared: wall}}, 0) {
		t.Error("an older release's latest no is taken for a recent end")
	}
}

func TestTheCountsOfAnEditAreToldOnceAlthoughTheLogHasThem(t *testing.T) {
	b, counted := NewBook(), []Alarm{{"q", "a", 9, 1, false}}
	b.Use(0, counted)
	b.Tell(1, counted)
	told := b.Untold(true, false)
	if b.Serve(time.Minute); told == nil || !slices.Equal(told.Counted, counted) || b.Untold(true, false) != nil {
		t.Errorf("it told %+v", told)
	}
}

func TestAnOldEndInTheLogIsNoNewsToAServerThatStarts(t *testing.T) {
	b := NewBook()
	b.Hold(round(1), "a", 1)
	b.Review(round(2), saysNo)
	ledger := Ledger{}.Amended(b.Untold(true, false))
	b.Use(3, ledger)
	started := func() (news, ended []Alarm) {
		next := NewBook()
		next.Use(0, ledger)
		return next.Report(-clock.Never)
	}
	if news, _ := started(); b.Forget(true) != nil || len(news) != 1 {
		t.Error("a recent end is no news")
	}
	b.Serve(newsLasts)
	if aged := b.Forget(true); aged != nil {
		ledger = ledger.Amended(aged)
	}
	if news, ended := started(); news != nil || len(ended) != 1 {
		t.Errorf("it gives %v as news, and %v as ended", news, ended)
	}
	if b.Use(4, ledger); b.Forget(true) != nil || b.Untold(true, false) != nil {
		t.Error("the log is told again")
	}
	b.Hold(round(5), "a", 3)
	b.Review(round(6), saysNo)
	ledger = ledger.Amended(b.Untold(true, false)).Amended(&Amendment{Aged: []Alarm{{"q", "a", 2, 1, false}}})
	if news, _ := started(); len(news) != 1 {
		t.Error("its next end is no news")
	}
}

func TestAnEndFromAReleaseWithNoCountsIsNeverNews(t *testing.T) {
	wall, first, second := time.Unix(1_800_000_000, 0), NewBook(), NewBook()
	first.Load(0, wall, []Saved{{Question: "q", Held: wall.Add(-20*time.Second + 1234), Cleared: wall}})
	second.Load(0, wall, []Saved{{Question: "q", Held: wall.Add(-21*time.Second + 1234), Cleared: wall}})
	if news(first) != nil {
		t.Error("it is news after the upgrade")
	}
	if second.Hear(1, first.Untold(true, false)); news(second) != nil {
		t.Error("it is news to a server that gave it a lower count")
	}
	restarted := NewBook()
	if restarted.Load(0, wall, first.Save(wall)); news(restarted) != nil {
		t.Error("it is news after a further restart")
	}
	counted := NewBook()
	if counted.Load(0, wall, []Saved{{Question: "q", Held: wall.Add(-20 * time.Second), Cleared: wall}}); news(counted) == nil {
		t.Error("a brief hold that a later release counted is no news")
	}
}
