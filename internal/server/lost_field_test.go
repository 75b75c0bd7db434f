package server

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/testtool"
)

var settledByLimits = api.Request{Query: "sum(load) > 30", DeadlineMs: 300}

func TestLimitsSettleNothingBeforeTheSensorsAreHeard(t *testing.T) {
	s := newSite(t, 1, false)
	time.Sleep(1100 * time.Millisecond) // Until then a new generation gives no answer at all.
	if reply := s.ask(1, settledByLimits); reply.Status != api.Refusal {
		t.Errorf("with no field yet, got %+v", reply)
	}
	s.startField()
	if reply := s.ask(1, settledByLimits); reply.Verdict != api.No {
		t.Errorf("with every sensor heard, got %+v", reply)
	}
}

func TestLimitsGiveAnIntervalBeforeAnyStationConnects(t *testing.T) {
	s := newSite(t, 1, false)
	time.Sleep(1100 * time.Millisecond) // Until then a new generation gives no answer at all.
	if reply := s.ask(1, api.Request{Query: "sum(load)", Accuracy: api.Within(30), DeadlineMs: 1000}); reply.Status != api.Answer {
		t.Errorf("with no field yet, got %+v", reply)
	}
}

func TestLostFieldShowsAlthoughNobodyAsks(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, false)
	stop := s.startField()
	time.Sleep(7 * time.Second)
	if status := s.status(1); status.Field.StationsSynced != 2 || status.Servers[0].Stations != 2 {
		t.Fatalf("an idle field shows as %+v", status.Field)
	}
	stop()
	time.Sleep(10 * time.Second)
	var metrics string
	s.do(1, "GET /metrics", "", &metrics)
	if field := s.status(1).Field; field.Unreachable != 3 || field.StationsSynced != 0 || !strings.Contains(metrics, "bracket_sensors_unreachable 3") {
		t.Errorf("a lost field shows as %+v", field)
	}
	if reply := s.ask(1, settledByLimits); reply.Unreachable != 3 {
		t.Errorf("the first reply is %+v", reply)
	}
	s.startField()
	testtool.Eventually(t, "the field is back", func() bool { return s.status(1).Field.Unreachable == 0 })
}

func TestReadingOutsideTheLimitsOutlastsARestartWithNoField(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, false)
	holds := func() bool {
		reply := s.ask(1, api.Request{Query: "count(load > 120)", Accuracy: api.Within(0), DeadlineMs: 300})
		return reply.High == 1 && len(reply.OutOfRange) == 1
	}
	stop := s.startFieldWith(150)
	testtool.Eventually(t, "the reading is known", holds)
	stop()
	s.stopAll()
	s.start(1)
	s.awaitReady(1)
	testtool.Eventually(t, "the reading is known again", holds)
	s.startField()
	config := s.configs[0]
	testtool.Eventually(t, "a reading in range ends it", func() bool { return testtool.MustGet(loadExcursions(config.excursionsFile())) == nil })
}

func TestReadingOutsideTheLimitsOutlastsTheLossOfEveryLog(t *testing.T) {
	t.Parallel()
	s, backup := newSite(t, 3, false), ""
	stop, keeper := s.startFieldWith(150), s.configs[2]
	testtool.Eventually(t, "the reading is stored", func() bool { return testtool.MustGet(loadExcursions(keeper.excursionsFile())) != nil })
	s.do(1, "GET /v1/backup", "", &backup)
	stop()
	s.stopAll()
	for n, c := range s.configs {
		testtool.Must(t, os.RemoveAll(filepath.Join(c.Data, "raft")))
		if n != keeper.ID {
			testtool.Must(t, os.RemoveAll(c.excursionsFile()))
		}
		s.start(n)
	}
	awaitSeat := func() {
		s.awaitAlive(3)
		testtool.Eventually(t, "it has a seat", func() bool { return slices.Contains([]string{"leader", "follower"}, s.status(3).Phase) })
		time.Sleep(time.Second) // The servers tell each other what they know.
	}
	awaitSeat()
	s.stops[3]()
	s.start(3) // It now has only a copy to learn from.
	awaitSeat()
	testtool.Eventually(t, "the backup is restored", func() bool { return s.callServer(s.admin, 1, "PUT /v1/backup", backup, nil) == nil })
	for n := range s.configs {
		s.awaitReady(n)
		testtool.Eventually(t, "the reading is known again", func() bool {
			return len(s.ask(n, api.Request{Query: "count(load > 120)", Accuracy: api.Within(0), DeadlineMs: 300}).OutOfRange) == 1
		})
	}
}

func TestServerDoesNotStartWithoutReadingsThatItCannotRead(t *testing.T) {
	s := newSite(t, 1, false)
	s.stopAll()
	config := s.configs[1]
	file := config.excursionsFile()
	for name, spoil := range map[string]func() error{
		"unreadable": func() error { return os.Mkdir(file, 0o700) },
		"cut short":  func() error { return os.WriteFile(file, []byte(`[{"id":"a","rea`), 0o600) },
	} {
		testtool.Must(t, os.RemoveAll(file))
		testtool.Must(t, spoil())
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		if err := Run(ctx, config); err == nil || !strings.Contains(err.Error(), "delete "+file) {
			t.Errorf("%s: it ended with %v", name, err)
		}
		cancel()
	}
	testtool.Must(t, os.RemoveAll(file))
	s.start(1)
	s.awaitReady(1)
}
