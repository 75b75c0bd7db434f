package server

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/server/httpapi"
	"halden.example/bracket/internal/testkit/testtool"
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
	s.do(1, "PUT /v1/backup?if_version=1", `{"bracket_backup": 1, "inventory": "id,station,quantity,min,max\na,S\u00fcd,load,0,1\nb,Su\u0308d,load,0,1\n"}`, nil)
	if status := s.status(1); status.Sensors != 2 {
		t.Errorf("got %+v", status)
	}
}

func TestRestartedSurvivorGivesABackupOfItsWholeDisk(t *testing.T) {
	t.Parallel()
	s, want, got := newSite(t, 3, true), "", ""
	s.do(1, "PUT /v1/inventory", sensorsCSV+"d,south,load,0,10,200,5,2\n", nil)
	s.do(1, "POST /v1/tokens", `{"name":"scada"}`, nil)
	s.do(1, "GET /v1/backup", "", &want)
	s.stopAll()
	s.start(2)
	s.awaitAlive(2)
	if err := s.callServer(s.admin, 2, "GET /v1/backup", "", nil); err == nil {
		t.Error("a copy that may be old was given unasked")
	}
	if s.do(2, "GET /v1/backup?allow_stale=true", "", &got); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestServersThatWereMovedCanBeRenumbered(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, false)
	peers := s.configs[1].Peers // Every server's configuration shares it.
	for n, address := range peers {
		s.do(1, fmt.Sprint("PUT /v1/servers/", n), `{"address":"`+address+`"}`, nil)
	}
	s.stopAll()
	for i, address := range freeAddresses(t, 3) {
		peers[i+1] = address
	}
	for n := range peers {
		s.start(n)
	}
	for n := range peers {
		s.awaitReady(n)
	}
	testtool.Eventually(t, "the status shows the new addresses", func() bool {
		return !slices.ContainsFunc(s.status(1).Servers, func(m httpapi.Member) bool { return m.Address != peers[m.Server] })
	})
}

func TestDiskOfAnotherClusterIsKeptAndReported(t *testing.T) {
	t.Parallel()
	s, other := newSite(t, 3, false), newSite(t, 3, false)
	identity := other.status(3).Cluster
	other.stopAll()
	s.stops[3]()
	mixed := s.configs[3]
	mixed.Data = other.configs[3].Data
	s.configs[3] = mixed
	s.start(3)
	s.awaitAlive(3)
	testtool.Eventually(t, "both sides report it", func() bool { return s.status(3).Conflict != "" && s.status(1).Conflict != "" })
	err := s.callServer(s.admin, 3, "GET /readyz", "", nil)
	if err == nil || !strings.Contains(err.Error(), identity) || s.status(3).Cluster != identity || s.status(1).Cluster == identity {
		t.Errorf("the stranger says %v, and has %+v", err, s.status(3))
	}
}
