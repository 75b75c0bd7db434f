package publish

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	paho "github.com/eclipse/paho.mqtt.golang"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/publish/board"
	"halden.example/bracket/internal/testkit/testtool"
)

// pausable is a site, and a publisher whose machine can be paused with its clock.
type pausable struct {
	*Follower
	status atomic.Pointer[api.StandingStatus]
	lost   atomic.Int64
	// While held, polls get no response.
	held atomic.Bool
}

// Each server is "down", "old" with no clocks to give, or "up" with one on the publisher's machine and one apart.
// If it is "balanced", the second is another after each pause, and is behind by as much.
func newPausable(t *testing.T, servers string) *pausable {
	t.Helper()
	p := new(pausable)
	var clocks []Get
	for i, kind := range strings.Fields(servers) {
		clocks = append(clocks, func(context.Context, string) ([]byte, error) {
			time.Sleep(time.Millisecond)
			now, lost := clock.Now().Sub(0), time.Duration(p.lost.Load())
			beside := api.Clock{Name: "beside", Micros: now.Microseconds()}
			switch kind {
			case "down":
				return nil, errors.New("it is down")
			case "old":
				return nil, &api.Error{Status: http.StatusNotFound}
			case "balanced":
				return json.Marshal(api.Clocks{Clocks: []api.Clock{beside, {Name: fmt.Sprint(i, lost), Micros: now.Microseconds()}}})
			}
			return json.Marshal(api.Clocks{Clocks: []api.Clock{{Name: fmt.Sprint(i), Micros: (now + lost).Microseconds()}, beside}})
		})
	}
	p.status.Store(statusOf(api.StateNo, 1000, 0))
	p.Follower = NewFollower(func(context.Context, string) ([]byte, error) {
		if p.held.Load() {
			return nil, errors.New("it is held")
		}
		return json.Marshal(p.status.Load())
	}, []Row{{Block: board.Block{Point: hot}, Unit: 1}, {Block: board.Block{Point: hot, Address: 8}, Unit: 1}}, clocks...)
	go p.Follow(t.Context())
	testtool.Eventually(t, "the no is shown", func() bool { return p.state(0) == stateNo })
	return p
}

func (p *pausable) pause() {
	p.lost.Add(int64(100 * time.Second))
	p.status.Store(statusOf(api.StateHolds, 100_000, 0))
}

func (p *pausable) state(point byte) uint16 {
	response := newRegisters(new(Outlet), p.Follower).respond("127.0.0.1:1", 1, []byte{readHolding, 0, point*board.BlockSize + 4, 0, 1})
	return binary.BigEndian.Uint16(response[2:])
}

// broker keeps the last message.
type broker struct {
	paho.Client
	last string
}

func (*broker) Unsubscribe(...string) paho.Token { return new(paho.DummyToken) }

func (b *broker) Publish(_ string, _ byte, _ bool, payload any) paho.Token {
	b.last = string(payload.([]byte))
	return new(paho.DummyToken)
}

func TestNothingLeavesFromBeforeAPause(t *testing.T) {
	const stateHolds = 4
	for _, servers := range []string{"up", "old", "balanced", "up up up", "old down up", "balanced up", "down", ""} {
		t.Run(servers, func(t *testing.T) {
			t.Parallel()
			for _, next := range []byte{0, 1} { // The next scan, and the rest of this one.
				p := newPausable(t, servers)
				if p.pause(); p.state(next) == stateNo {
					t.Errorf("point %d was shown the old no", next)
				}
				testtool.Eventually(t, "the hold is shown", func() bool { return p.state(next) == stateHolds })
			}
			p, to := newPausable(t, servers), new(broker)
			p.pause()
			testtool.Must(t, (&session{wallClock: time.Now, client: to, points: []board.Point{hot}, sent: map[board.Point]sending{}}).send(p.Read, p.awaitAwake))
			if !strings.Contains(to.last, `"holds"`) {
				t.Errorf("it sent %s", to.last)
			}
		})
	}
}

func TestReadNeedsNoPollWhileTheClockRuns(t *testing.T) {
	for _, servers := range []string{"up", "balanced", "old down up"} {
		p := newPausable(t, servers)
		testtool.Eventually(t, "a read is answered with no poll", func() bool {
			p.held.Store(false)
			p.state(0)
			p.held.Store(true)
			return p.state(0) == stateNo && p.state(1) == stateNo
		})
	}
}

func TestWitnessShowsEachStopThatOutlastsItsRoundTripsAndNoOther(t *testing.T) {
	const longestLeg = 20 * time.Millisecond
	for seed := range uint64(200) {
		random, all := rand.New(rand.NewPCG(seed, 0)), witnesses{}
		upTo := func(most time.Duration) time.Duration { return time.Duration(random.Int64N(int64(most))) }
		now, ahead, unseen := clock.Time(0), upTo(time.Hour), time.Duration(0)
		for i := range 200 {
			if seed%2 == 1 && i > 0 && random.IntN(4) == 0 { // Short stops must add up.
				stop := upTo(3 * longestLeg)
				ahead, unseen = ahead+stop, unseen+stop
			}
			sent := now.Add(upTo(time.Second))
			read := sent.Add(upTo(longestLeg))
			now = read.Add(upTo(longestLeg))
			all.take(sent, now, api.Clock{Name: "a", Micros: (read.Sub(0) + ahead).Microseconds()})
			switch w := all["a"]; {
			case w.since == now && i > 0 && unseen == 0:
				t.Fatalf("with seed %d, reply %d showed a stop that there never was", seed, i)
			case w.since == now:
				unseen = 0
			case unseen > 2*longestLeg:
				t.Fatalf("with seed %d, reply %d left %v unseen", seed, i, unseen)
			}
		}
	}
}
