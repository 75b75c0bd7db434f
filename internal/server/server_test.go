package server

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/httpapi"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestEveryServerAnswers(t *testing.T) {
	s := newSite(t, 3, false)
	s.startField()
	request := totalLoad
	request.Explain = true
	for n := range s.configs {
		if reply := s.ask(n, request); !answers(reply, 6) || len(reply.Explain) != 3 {
			t.Errorf("server %d: %+v", n, reply)
		}
		if status := s.status(n); status.Server != n || status.Field == nil || status.Field.StationsSynced != 2 || len(status.Servers) != 3 {
			t.Errorf("server %d: %+v", n, status)
		}
	}
	var catalog httpapi.Catalog
	s.do(1, "GET /v1/catalog", "", &catalog)
	if got := fmt.Sprint(catalog.Quantities); got != "[{load  3 0 10 [{feeder 2 [1 2]}]}]" {
		t.Errorf("catalog: %s", got)
	}
}

func TestRollingRestartCausesNoRefusal(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, false)
	s.startField()
	load, stopLoad := context.WithCancel(t.Context())
	var askers sync.WaitGroup
	defer askers.Wait()
	defer stopLoad()
	for range 4 {
		askers.Go(func() {
			for ; load.Err() == nil; time.Sleep(5 * time.Millisecond) {
				if reply, err := s.admin.Ask(t.Context(), totalLoad); err != nil || !answers(reply, 6) {
					t.Errorf("got %+v, %v", reply, err)
					return
				}
			}
		})
	}
	for n := 1; n <= 3; n++ {
		s.stops[n]()
		s.start(n)
		s.awaitReady(n)
	}
}

func TestInventoryChangesThroughAFollower(t *testing.T) {
	s := newSite(t, 3, false)
	s.startField()
	via := s.follower()
	s.do(via, "PUT /v1/out-of-service/a", `{"reason":"flooded"}`, nil)

	withoutC := strings.Replace(sensorsCSV, "c,south,load,0,10,200,5,2\n", "", 1)
	var applied admin.Applied
	s.do(via, "PUT /v1/inventory?dry_run=true", withoutC, &applied)
	if !slices.Equal(applied.Changes.Retired, []string{"c"}) || s.ask(via, totalLoad).Sensors != 3 {
		t.Fatalf("dry run: %+v", applied)
	}
	s.do(via, "PUT /v1/inventory?if_version=2&retire=1", withoutC, &applied)
	if applied.InventoryVersion != 3 || len(applied.Unconfirmed) > 0 {
		t.Fatalf("apply: %+v", applied)
	}
	skipping := totalLoad
	skipping.SkipOutOfService = true
	for n := range s.configs {
		if reply := s.ask(n, totalLoad); reply.Status != api.Refusal || reply.Sensors != 2 || reply.High < 12 {
			t.Errorf("server %d should count a at its limits: %+v", n, reply)
		}
		if reply := s.ask(n, skipping); !answers(reply, 2) || !slices.Equal(reply.Skipped, []string{"a"}) {
			t.Errorf("server %d should skip a: %+v", n, reply)
		}
	}
	s.do(via, "DELETE /v1/out-of-service/a", "", nil)
	if reply := s.ask(via, totalLoad); !answers(reply, 3) {
		t.Errorf("with a back in service: %+v", reply)
	}
}

func TestConcurrentChangesAllSurvive(t *testing.T) {
	s := newSite(t, 3, false)
	var changes sync.WaitGroup
	try := func(n int, line, body string) {
		changes.Go(func() {
			if err := s.callServer(s.admin, n, line, body, nil); err != nil {
				t.Errorf("%s: %v", line, err)
			}
		})
	}
	for i, id := range []string{"a", "b", "c"} {
		try(i+1, "PUT /v1/out-of-service/"+id, `{"reason":"flooded"}`)
		try(i+1, "POST /v1/tokens", `{"name":"`+id+`"}`)
	}
	try(2, "PUT /v1/inventory", sensorsCSV+"d,south,load,0,10,200,5,2\n")
	changes.Wait()

	var list httpapi.TokenList
	s.do(3, "GET /v1/tokens", "", &list)
	if status := s.status(3); status.Sensors != 4 || status.OutOfService != 3 || len(list.Tokens) != 3 {
		t.Errorf("%+v, tokens %+v", status, list)
	}
}

func TestChangeWithAServerDownIsUnconfirmed(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, false)
	leader, down := s.status(1).Leader, s.follower()
	s.stops[down]()
	for try := range 2 { // The second finds nothing to do, and must not pass for a confirmation.
		var changed admin.Changed
		s.do(leader, "PUT /v1/out-of-service/a", `{"reason":"flooded"}`, &changed)
		if !slices.Equal(changed.Unconfirmed, []int{down}) {
			t.Errorf("try %d got %+v with server %d down", try, changed, down)
		}
	}
}

func TestBackupRestoresToAnotherCluster(t *testing.T) {
	old := newSite(t, 1, true)
	var issued admin.IssuedToken
	old.do(1, "POST /v1/tokens", `{"name":"scada"}`, &issued)
	old.do(1, "PUT /v1/inventory", sensorsCSV+"d,south,load,0,10,200,5,2\n", nil)
	old.do(1, "PUT /v1/out-of-service/d", `{"reason":"flooded"}`, nil)
	var backup, before, after string
	old.do(1, "GET /v1/backup", "", &backup)
	old.do(1, "GET /v1/inventory", "", &before)
	if strings.Contains(backup, issued.Secret) {
		t.Error("the backup holds a secret")
	}

	fresh := newSite(t, 1, true)
	var restored admin.Applied
	fresh.do(1, "PUT /v1/backup?if_version=1", backup, &restored)
	// The restart also shows that --inventory does not undo later changes.
	fresh.stops[1]()
	fresh.start(1)
	fresh.awaitReady(1)
	testtool.Must(t, fresh.callServer(fresh.connect(restored.NewSecrets["scada"]), 1, "GET /v1/inventory", "", &after))
	if after != before {
		t.Errorf("restored\n%s\nfrom\n%s", after, before)
	}
}

func TestServersAreAddedAndRemoved(t *testing.T) {
	s := newSite(t, 3, false)
	free, peers := freeAddresses(t, 3), maps.Clone(s.configs[1].Peers)
	peers[4] = free[2]
	s.configs[4] = Config{ID: 4, HTTP: free[0], Field: free[1], Peers: peers, Data: filepath.Join(s.dir, "server-4")}
	s.do(2, "PUT /v1/servers/4", `{"address":"`+free[2]+`"}`, nil)
	s.start(4)
	s.admin = s.connect("")
	s.awaitReady(4)

	removed := s.status(4).Leader
	s.do(4, fmt.Sprint("DELETE /v1/servers/", removed), "", nil)
	s.stops[removed]()
	s.awaitReady(4)
	if status := s.status(4); status.Sensors != 3 || len(status.Servers) != 3 || status.Leader == removed {
		t.Errorf("after removing server %d: %+v", removed, status)
	}
}

func TestRefusalsOfAllServersSurviveARestart(t *testing.T) {
	s := newSite(t, 3, false)
	hasty := totalLoad
	hasty.DeadlineMs = 50
	for n := range s.configs {
		if reply := s.ask(n, hasty); reply.Status != api.Refusal {
			t.Fatalf("with no field: %+v", reply)
		}
	}
	s.stops[2]()
	s.start(2)
	s.awaitReady(2)
	var report httpapi.Refusals
	s.do(2, "GET /v1/refusals?since=1h", "", &report)
	if report.Refusals.Refusals != 3 || len(report.MissingServers) > 0 || report.Clients[0].Name != "local" {
		t.Errorf("got %+v, missing %v", report.Refusals, report.MissingServers)
	}
}

func TestBrokenFirstInventoryStopsTheServer(t *testing.T) {
	dir, free := t.TempDir(), freeAddresses(t, 3)
	seed := filepath.Join(dir, "sensors.csv")
	testtool.Must(t, os.WriteFile(seed, []byte("id,quantity,min,max\na,load,5,1\n"), 0o600))
	err := Run(t.Context(), Config{ID: 1, HTTP: free[0], Field: free[1], Peers: map[int]string{1: free[2]}, Data: dir, Inventory: seed})
	if err == nil || !strings.Contains(err.Error(), "sensors.csv") || !strings.Contains(err.Error(), "line 2") {
		t.Errorf("got %v", err)
	}
}
