package publish

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"sync/atomic"
	"testing"
	"time"

	paho "github.com/eclipse/paho.mqtt.golang"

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
	response := newRegisters(new(Outlet), f).respond("127.0.0.1:1", 1, []byte{readHolding, 0, 4, 0, 1})
	if state := binary.BigEndian.Uint16(response[2:]); state == stateNo {
		t.Error("it was shown the old no")
	}
	testtool.Eventually(t, "the hold is shown", func() bool {
		reading, _ := f.Read(hot)
		return reading.State == api.StateHolds
	})
}

// promptBroker takes each message at once.
type promptBroker struct {
	paho.Client
	take func(payload []byte)
}

func (promptBroker) Unsubscribe(...string) paho.Token { return new(paho.DummyToken) }

func (b promptBroker) Publish(_ string, _ byte, _ bool, payload any) paho.Token {
	b.take(payload.([]byte))
	return new(paho.DummyToken)
}

// The wall clock is right on waking, and the steady one has stood still.
func TestPauseInABatchPutsOffNoExpiry(t *testing.T) {
	var slept time.Duration
	sent := 0
	s := &session{points: []board.Point{hot, {Question: "cold"}}, sent: map[board.Point]sending{}, wallClock: func() time.Time { return time.Now().Add(slept) }}
	s.client = promptBroker{take: func(payload []byte) {
		var m message
		testtool.Must(t, json.Unmarshal(payload, &m))
		if sent++; time.UnixMilli(m.ExpiresMs).After(time.Now().Add(time.Minute)) {
			t.Errorf("after a pause of %v it sent %s", slept, payload)
		}
		slept = time.Hour
	}}
	now := clock.Now()
	reading := board.Reading{State: api.StateNo, Instant: now, Until: now.Add(board.Lease)}
	if testtool.Must(t, s.send(func(board.Point) (board.Reading, clock.Time) { return reading, clock.Now() }, func() {})); sent != 2 {
		t.Errorf("it sent %d messages", sent)
	}
}

func TestAnEarlierAnswerDoesNotReplaceARefusalThatHasNoInstant(t *testing.T) {
	b, refusal := board.Board{}, statusOf(api.StateUnknown, 0, 0)
	refusal.Reply.Status = api.Refusal
	b.Take(refusal, 1, 1)
	if b.Take(statusOf(api.StateNo, 1000, 900), 2, 2); b.Read(2, hot).Cause != board.Refused {
		t.Errorf("it gives %+v", b.Read(2, hot))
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

func TestMessageIsSentAtAChangeAndOtherwiseEachSecond(t *testing.T) {
	readings := []board.Reading{
		{State: api.StateNo}, {State: api.StateHolds}, {State: api.StateNo, Low: -1}, {State: api.StateNo, High: 1},
		board.Unknown(board.NoServer), board.Unknown(board.Refused),
	}
	for i, last := range readings {
		for k, next := range readings {
			if sent := (sending{Reading: last}); sent.covers(next, 1) != (i == k) || sent.covers(next, clock.Time(repeatEvery)) {
				t.Errorf("after %+v, %+v is sent at the wrong times", last, next)
			}
		}
	}
}

func TestAReadWithNoServerSoonSaysSo(t *testing.T) {
	t.Parallel()
	f := NewFollower(nil, []Row{{Block: board.Block{Point: hot}, Unit: 1}, {Block: board.Block{Point: board.Point{Question: "heard"}, Address: 8}, Unit: 1}})
	polled, heard := clock.Now()-1, statusOf(api.StateNo, 1000, 0)
	heard.Name = "heard"
	f.board.Take(statusOf(api.StateNo, 1000, 0), polled, polled)
	f.board.Take(heard, polled.Add(time.Second), polled.Add(time.Second))
	values := testtool.MustGet(newRegisters(new(Outlet), f).read(1, 0, 16))
	const noServer = 3
	if values[4] != 0 || values[5] != noServer || values[12] != stateNo {
		t.Errorf("the point that was not heard of has %v, and the other %v", values[:8], values[8:])
	}
	if clock.Now() > polled.Add(board.Lease) {
		t.Error("it waited out the lease")
	}
}
