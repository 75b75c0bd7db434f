package server

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"halden.example/bracket/internal/lab/testtool"
)

func TestDamagedDiskDoesNotBringBackTheFirstInventory(t *testing.T) {
	t.Parallel()
	s, backup := newSite(t, 1, false), ""
	s.do(1, "PUT /v1/inventory", sensorsCSV+"d,south,load,0,10,200,5,2\n", nil)
	s.do(1, "GET /v1/backup", "", &backup)
	s.stops[1]()
	testtool.Must(t, os.WriteFile(filepath.Join(s.configs[1].Data, "raft", "log.db"), []byte(backup), 0o600))
	s.start(1)
	testtool.Eventually(t, "the server leads", func() bool { return s.callServer(s.admin, 1, "PUT /v1/backup?dry_run=true", backup, nil) == nil })
	time.Sleep(50 * seedPoll)

	var reply string
	if err := s.callServer(s.admin, 1, "POST /v1/query", `{"query": "sum(load)", "accuracy": 100, "deadline_ms": 2000}`, &reply); err == nil {
		t.Errorf("a reply that lacks sensor d: %s", reply)
	}
	s.do(1, "PUT /v1/backup", backup, nil)
	s.awaitReady(1)
	if reply := s.ask(1, totalLoad); reply.Sensors != 4 {
		t.Errorf("after the restore: %+v", reply)
	}
}

func TestBackupThatAnEarlierReleaseAcceptedIsRestored(t *testing.T) {
	s := newSite(t, 1, false)
	s.do(1, "PUT /v1/backup", `{"bracket_backup": 1, "inventory": "id,station,quantity,min,max\na,S\u00fcd,load,0,1\nb,Su\u0308d,load,0,1\n"}`, nil)
	if status := s.status(1); status.Sensors != 2 {
		t.Errorf("got %+v", status)
	}
}
