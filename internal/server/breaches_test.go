package server

import (
	"context"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/testkit/testtool"
)

// expectStretch asks a server as soon as it is ready. No reply may deny the reading, and one must come to show it.
func (s *site) expectStretch(n int, sensor string) {
	s.t.Helper()
	s.awaitReady(n)
	testtool.Eventually(s.t, "the reading is shown", func() bool {
		reply := s.ask(n, api.Request{Query: "max(load)", Accuracy: api.Within(0), DeadlineMs: 300})
		if reply.High < 150 {
			s.t.Fatalf("server %d gave %+v", n, reply)
		}
		return reply.High == 150 && slices.Equal(reply.OutOfRange, []string{sensor})
	})
}

func (s *site) loggedBreaches(n int) int {
	var saved string
	s.do(n, "GET /v1/backup", "", &saved)
	return len(testtool.MustGet(registry.ReadBackup([]byte(saved))).Breaches)
}

func TestReadingOutsideTheLimitsOutlastsARestartWithNoField(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, false)
	s.startFieldWith(150)()
	s.stopAll()
	s.start(1)
	s.expectStretch(1, "c")
	s.startField()
	testtool.Eventually(t, "a reading in range ends it", func() bool { return s.loggedBreaches(1) == 0 })
}

func TestReadingOutsideTheLimitsOutlastsTheLossOfEveryLog(t *testing.T) {
	t.Parallel()
	s, backup := newSite(t, 3, false), ""
	s.startFieldWith(150)()
	testtool.Eventually(t, "the log has reached it", func() bool { return s.loggedBreaches(1) == 1 })
	s.do(1, "GET /v1/backup", "", &backup)
	s.stopAll()
	s.loseEveryDisk()
	for n := range s.configs {
		s.start(n)
	}
	testtool.Eventually(t, "the backup is restored", func() bool { return s.callServer(s.admin, 1, "PUT /v1/backup", backup, nil) == nil })
	testtool.Eventually(t, "the reading is known again", func() bool { return s.status(1).Field != nil && s.ask(1, totalLoad).OutOfRange != nil })
	for n := range s.configs {
		s.expectStretch(n, "c")
	}
}

// Full disks keep a reading beside the log. Here it stays there because the server has no majority.
func TestBackupHasAReadingThatTheLogHasNotTaken(t *testing.T) {
	t.Parallel()
	s, saved := newSite(t, 3, false), ""
	s.stopAll()
	config, stretch := s.configs[1], &breach.Stretch{Low: 150, High: 150}
	beside := &recalled{path: config.recalledFile()}
	testtool.Must(t, beside.keepUnlogged(&breach.Ledger{}, []breach.Breach{
		{Key: breach.Key{ID: "c"}, Stretch: stretch}, {Key: breach.Key{ID: "retired"}, Stretch: stretch},
	}))
	s.start(1)
	s.awaitAlive(1)
	testtool.Eventually(t, "there is a backup", func() bool { return s.callServer(s.admin, 1, "GET /v1/backup?allow_stale=true", "", &saved) == nil })
	if got := testtool.MustGet(registry.ReadBackup([]byte(saved))).Breaches; len(got) != 1 || got[0].ID != "c" || got[0].Stretch.High != 150 {
		t.Errorf("the backup has %+v", got)
	}
}

func TestCurrentDiskBringsBackAReadingThatOldDisksLack(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, false)
	s.stopAll()
	putBack1, putBack2 := s.copyDisk(1), s.copyDisk(2)
	s.startAndAwait(1, 2, 3)
	s.startFieldWith(150)()
	testtool.Eventually(t, "the log has reached it", func() bool { return s.loggedBreaches(3) == 1 })
	s.stopAll()
	putBack1()
	putBack2()
	s.startAndAwait(1, 2)
	s.start(3)
	s.expectStretch(3, "c")
	current := s.configs[3]
	testtool.Eventually(t, "its copy is deleted", func() bool { _, err := os.Stat(current.recalledFile()); return err != nil })
	s.stops[3]()
	s.expectStretch(1, "c")
	s.expectStretch(2, "c")
}

// Here the backup is from before the reading, and only one server's folder has it, beside no log.
func TestReadingThatOneServerKeptReachesTheOthersAfterARestore(t *testing.T) {
	t.Parallel()
	s, backup := newSite(t, 3, false), ""
	s.do(1, "GET /v1/backup", "", &backup)
	s.startFieldWith(150)()
	testtool.Eventually(t, "the log has reached it", func() bool { return s.loggedBreaches(1) == 1 })
	s.stops[2]()
	s.stops[3]()
	keeper, kept := s.configs[1], []byte(nil)
	testtool.Eventually(t, "a server with no leader makes a copy", func() bool { kept, _ = os.ReadFile(keeper.recalledFile()); return kept != nil })
	s.stopAll()
	s.loseEveryDisk()
	testtool.Must(t, os.WriteFile(keeper.recalledFile(), kept, 0o600))
	for n := range s.configs {
		s.start(n)
	}
	for _, n := range []int{3, 1} { // A wait for the restore, with restarts, must not lose it.
		s.awaitAlive(n)
		testtool.Eventually(t, "it has a seat", func() bool { return slices.Contains([]string{"leader", "follower"}, s.status(n).Phase) })
		time.Sleep(time.Second)
		s.stops[n]()
		s.start(n)
	}
	s.awaitAlive(1)
	testtool.Eventually(t, "the backup is restored", func() bool { return s.callServer(s.admin, 2, "PUT /v1/backup", backup, nil) == nil })
	s.expectStretch(1, "c")
	for n := range s.configs {
		s.expectStretch(n, "c")
	}
}

// testdata/format-4 holds the disks and the backup of a cluster that the seventh release ran.
// Server 3 was away when the sensor "hot" read 150, and here only server 1 keeps its file of that.
func TestReadingsInTheSeventhReleasesFileMoveToTheLog(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, false)
	s.putDisks("format-4")
	keeper := s.configs[1]
	testtool.Must(t, os.WriteFile(keeper.oldReadingsFile(), recorded("format-4", "out-of-range.json"), 0o600))
	s.start(2)
	s.start(3)
	s.awaitReady(3)
	s.start(1)
	testtool.Eventually(t, "the file is gone", func() bool {
		_, err := os.Stat(keeper.oldReadingsFile())
		return err != nil
	})
	s.stopAll()
	s.start(2)
	s.start(3)
	s.expectStretch(3, "hot")
	var saved string
	s.do(3, "GET /v1/backup", "", &saved)
	if got, want := testtool.MustGet(registry.ReadBackup([]byte(saved))), testtool.MustGet(registry.ReadBackup(recorded("format-4", "backup.json"))); len(got.Edits) != len(want.Edits) || !strings.Contains(got.Inventory, ",90,") {
		t.Errorf("the cluster has %s", saved)
	}
}

func TestFormat4BackupIsRestored(t *testing.T) {
	t.Parallel()
	s, sensors := newSite(t, 1, false), ""
	s.do(1, "PUT /v1/backup?if_version=1", string(recorded("format-4", "backup.json")), nil)
	if s.do(1, "GET /v1/inventory", "", &sensors); !strings.Contains(sensors, "hot") || !strings.Contains(sensors, ",90,") {
		t.Errorf("the inventory is %s", sensors)
	}
}

func TestServerDoesNotStartWithoutReadingsThatItCannotRead(t *testing.T) {
	s := newSite(t, 1, false)
	s.stopAll()
	config := s.configs[1]
	file := config.oldReadingsFile()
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
