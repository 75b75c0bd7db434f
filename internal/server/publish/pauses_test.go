package publish

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/publish/board"
	"halden.example/bracket/internal/testkit/testtool"
)

const stateNo = 2

var hot = board.Point{Question: "hot"}

// statusOf gives a reply that is ageMs old.
func statusOf(state api.State, instantMs, ageMs int64) *api.StandingStatus {
	return &api.StandingStatus{
		Standing: api.Standing{Name: "hot", EveryMs: 60_000}, Server: 1, AgeMs: ageMs,
		Reply: &api.Reply{Status: api.Answer, InstantMs: instantMs}, Parts: []api.Part{{State: state}},
	}
}

// To the publisher, a pause with its clock stopped is a site that changes in no time.
func TestAMasterIsShownNothingFromBeforeItsRequest(t *testing.T) {
	var site atomic.Pointer[api.StandingStatus]
	f := NewFollower(func(context.Context, string) ([]byte, error) { return json.Marshal(site.Load()) }, []Row{{Block: board.Block{Point: hot}, Unit: 1}})
	site.Store(statusOf(api.StateNo, 1000, 0))
	testtool.Must(t, f.Poll(t.Context()))
	site.Store(statusOf(api.StateHolds, 100_000, 30_000))
	time.AfterFunc(50*time.Millisecond, func() { f.Follow(t.Context()) })
	response := newRegisters(new(Outlet), f).converse("127.0.0.1:1")(1, []byte{readHolding, 0, 4, 0, 1})
	if state := binary.BigEndian.Uint16(response[2:]); state == stateNo {
		t.Error("it was shown the old no")
	}
	testtool.Eventually(t, "the hold is shown", func() bool {
		reading, _ := f.Read(hot)
		return reading.State == api.StateHolds
	})
}

func TestAnEarlierAnswerDoesNotReplaceARefusalThatHasNoInstant(t *testing.T) {
	b, refusal := board.Board{}, statusOf(api.StateUnknown, 0, 0)
	refusal.Reply.Status = api.Refusal
	b.Take(refusal, 1, 1)
	if b.Take(statusOf(api.StateNo, 1000, 900), 2, 2); b.Read(2, hot).Cause != board.Refused {
		t.Errorf("it gives %+v", b.Read(2, hot))
	}
}

func TestAScanSharesOnePoll(t *testing.T) {
	f := NewFollower(nil, []Row{{Block: board.Block{Point: hot}, Unit: 1}})
	polled := clock.Now()
	f.board.Take(statusOf(api.StateNo, 1000, 0), polled, polled)
	c := newRegisters(new(Outlet), f).begin("")
	c.scan.since, c.scan.sharedUntil = polled, clock.Never
	if _, err := c.read(1, 0, 8); err != nil || len(f.wanted) > 0 {
		t.Errorf("it waited for another poll, or failed: %v", err)
	}
}

func TestAScanInAnyOrderSharesItsPollsButNotWithTheNext(t *testing.T) {
	const reads, pace = 600, time.Millisecond
	s, now := newScan(), clock.Time(0)
	for round := range 2 { // No rest shows between them, as after a pause.
		polls := 0
		for i := range reads {
			at := place{i % 3, (reads - i) * board.BlockSize}
			now = now.Add(pace)
			if s.sinceFor(at, now) == now {
				polls++
			} else if i == 0 {
				t.Errorf("scan %d began with an old poll", round)
			}
			s.answered(at, now, now)
		}
		if polls > 1+int(reads*pace/pollEvery) {
			t.Errorf("scan %d waited for %d polls", round, polls)
		}
	}
}

func TestAWaitForTheServersEndsWithTheLease(t *testing.T) {
	b := board.Board{}
	b.Take(statusOf(api.StateNo, 1000, 0), 1, 1)
	b.Lack("gone", 1, board.NoQuestion)
	if end := clock.After(1, board.Lease); b.HeardSince(end, 2) || !b.HeardSince(end+1, 2) || !b.HeardSince(2, 1) {
		t.Error("it waits too long, or too little")
	}
}

func TestAGoodMessageIsRepeatedOnlyAfterALaterPoll(t *testing.T) {
	good, later := board.Reading{State: api.StateNo}, clock.Time(repeatEvery)
	again, lost := board.Reading{State: api.StateNo, Polled: later}, board.Unknown(board.NoServer)
	if sent := (sending{Reading: good}); !sent.covers(good, later) || sent.covers(again, later) || sent.covers(lost, 1) {
		t.Error("a good point is sent at the wrong times")
	}
	if sent := (sending{Reading: lost}); !sent.covers(lost, 1) || sent.covers(lost, later) || sent.covers(good, 1) {
		t.Error("an unknown point is sent at the wrong times")
	}
}

// afterPause has a master read some points, each after a rest, and gives the state that a last one shows after a pause.
func afterPause(t *testing.T, before []byte, rest time.Duration, last byte) uint16 {
	t.Helper()
	var site atomic.Pointer[api.StandingStatus]
	site.Store(statusOf(api.StateNo, 1000, 0))
	f := NewFollower(func(context.Context, string) ([]byte, error) { return json.Marshal(site.Load()) },
		[]Row{{Block: board.Block{Point: hot}, Unit: 1}, {Block: board.Block{Point: hot, Address: 8}, Unit: 1}})
	testtool.Must(t, f.Poll(t.Context()))
	go f.Follow(t.Context())
	respond := newRegisters(new(Outlet), f).converse("127.0.0.1:1")
	state := func(point byte) uint16 {
		return binary.BigEndian.Uint16(respond(1, []byte{readHolding, 0, point*board.BlockSize + 4, 0, 1})[2:])
	}
	for _, point := range before {
		time.Sleep(rest)
		state(point)
	}
	site.Store(statusOf(api.StateHolds, 100_000, 0))
	return state(last)
}

func TestAMasterThatKeepsItsConnectionIsShownNothingFromBeforeAPause(t *testing.T) {
	t.Parallel()
	if afterPause(t, []byte{0, 1}, 0, 0) == stateNo {
		t.Error("its next scan was shown the old no")
	}
	if afterPause(t, []byte{0, 1, 0}, pollEvery+time.Millisecond, 1) == stateNo {
		t.Error("the next of its separate reads was shown the old no")
	}
}

func TestKnownBugRestOfAScanIsShownRepliesFromBeforeAPause(t *testing.T) {
	t.Parallel()
	testtool.Eventually(t, "the old no is shown, unless its known issue has gone", func() bool { return afterPause(t, []byte{0}, 0, 1) == stateNo })
}

func TestAReadWithNoServerSoonSaysSo(t *testing.T) {
	t.Parallel()
	f := NewFollower(nil, []Row{{Block: board.Block{Point: hot}, Unit: 1}, {Block: board.Block{Point: board.Point{Question: "heard"}, Address: 8}, Unit: 1}})
	polled, heard := clock.Now()-1, statusOf(api.StateNo, 1000, 0)
	heard.Name = "heard"
	f.board.Take(statusOf(api.StateNo, 1000, 0), polled, polled)
	f.board.Take(heard, polled.Add(time.Second), polled.Add(time.Second))
	values := testtool.MustGet(newRegisters(new(Outlet), f).begin("").read(1, 0, 16))
	const noServer = 3
	if values[4] != 0 || values[5] != noServer || values[12] != stateNo {
		t.Errorf("the point that was not heard of has %v, and the other %v", values[:8], values[8:])
	}
	if clock.Now() > polled.Add(board.Lease) {
		t.Error("it waited out the lease")
	}
}
