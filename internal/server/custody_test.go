package server

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/field/device"
	"halden.example/bracket/internal/field/driver"
	"halden.example/bracket/internal/model/custody"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/transport/fieldlink"
)

// poll runs a field process that has one station and the same name. It returns its devices' side.
func (s *site) poll(ctx context.Context, station string, addresses []string) *device.Network {
	holder, devices := custody.NewHolder(custody.Claimant{Process: station, Place: 1, Start: 1}), device.NewNetwork(device.Options{Dir: s.t.TempDir()})
	config := driver.Config{Stations: []string{station}, Servers: len(addresses), Links: s.dialFieldAt("field", addresses).Claim(holder), Devices: devices, Custody: holder}
	var running sync.WaitGroup
	running.Go(func() { holder.Run(ctx) })
	running.Go(func() { driver.Run(ctx, config) })
	s.t.Cleanup(running.Wait)
	return devices
}

func TestMovedMeterIsReadOnlyOnceItsLastProcessHasLetGo(t *testing.T) {
	t.Parallel()
	s, meter := newSite(t, 3, false), meters(t, func(int) float64 { return 7 })
	retire := "retire=3&"
	moveTo := func(station string) (done admin.Changed) {
		csv := fmt.Sprintf("id,station,quantity,min,max,period_ms,source\nm,%s,load,0,10,200,modbus://%s/holding/0?type=float32&order=abcd\n", station, meter)
		s.do(1, fmt.Sprint("PUT /v1/inventory?", retire, "if_version=", s.status(1).InventoryVersion), csv, &done)
		retire = ""
		return done
	}
	wan, cut := context.WithCancel(t.Context())
	var relayed []string
	for _, address := range s.fieldAddresses() {
		relayed = append(relayed, relay(wan, address))
	}
	old, stopOld := context.WithCancel(t.Context())
	s.poll(old, "north", relayed)
	south := s.poll(t.Context(), "south", s.fieldAddresses())
	for _, station := range []string{"north", "south", "north"} {
		moveTo(station)
		s.awaitAnswer(2, "sum(load)", 7)
	}
	cut()
	before := south.Traffic().Requests
	if waiting := moveTo("south").Waiting; !slices.Equal(waiting, []custody.Wait{{Station: "south", Process: "north", From: "north"}}) {
		t.Errorf("the edit told of %v", waiting)
	}
	testtool.Eventually(t, "a refusal names the process", func() bool {
		return slices.ContainsFunc(s.ask(2, totalLoad).BlockedStations, func(b api.BlockedStation) bool { return b.WaitsFor == "north" })
	})
	if made := south.Traffic().Requests - before; made > 0 {
		t.Errorf("the new process made %d requests beside the old one", made)
	}
	stopOld()
	s.do(3, "POST /v1/processes/north/stopped", "", nil)
	s.awaitAnswer(2, "sum(load)", 7)
}

func TestServerThatIsPartedFromTheLeaderGoesByTheLatestAssignments(t *testing.T) {
	t.Parallel()
	s, cut := relayedSite(t)
	leader := s.status(1).Leader
	parted := leader%3 + 1
	var share atomic.Pointer[fieldlink.Share]
	share.Store(new(fieldlink.Share))
	s.dialFieldAt("field", []string{s.configs[parted].Field}).FollowShare(share.Load(), share.Store)
	cut(leader, parted)
	s.do(leader, "POST /v1/processes/assign", `{"process": "other", "stations": ["north"]}`, nil)
	testtool.Eventually(t, "the process hears of the move", func() bool { return slices.Equal(share.Load().Taken, []string{"north"}) })
	var list string
	if err := s.callServer(s.admin, parted, "GET /v1/processes", "", &list); err == nil && !strings.Contains(list, "other") {
		t.Errorf("it listed %s", list)
	}
}

// enrolMeter makes the inventory one Modbus meter that reads 7.
func (s *site) enrolMeter(n int, station string) {
	csv := fmt.Sprintf("id,station,quantity,min,max,period_ms,source,assume\nm,%s,load,0,10,200,modbus://%s/holding/0?type=float32&order=abcd,reports_loss sole_master\n", station, meters(s.t, func(int) float64 { return 7 }))
	s.do(n, "PUT /v1/inventory?if_version=1&retire=3", csv, nil)
}

func TestClaimAtAServerThatIsPartedFromTheLeaderIsRecorded(t *testing.T) {
	t.Parallel()
	s, cut := relayedSite(t)
	leader := s.status(1).Leader
	parted := leader%3 + 1
	s.enrolMeter(leader, "north")
	cut(leader, parted)
	s.do(leader, "POST /v1/tokens", `{"name": "a-later-revision"}`, nil)
	s.poll(t.Context(), "north", []string{s.configs[parted].Field})
	s.awaitAnswer(leader, "sum(load)", 7)
	testtool.Eventually(t, "the leader knows who reads the meter", func() bool {
		var backup string
		s.do(leader, "GET /v1/backup", "", &backup)
		ledger, err := custody.Load(testtool.MustGet(registry.ReadBackup([]byte(backup))).Custody)
		return err == nil && slices.Equal(ledger.ReadBy("field"), []string{"north"})
	})
}

func TestRestoreRemembersAProcessThatIsAway(t *testing.T) {
	t.Parallel()
	lost := newSite(t, 1, true)
	lost.enrolMeter(1, "north")
	lost.poll(t.Context(), "north", lost.fieldAddresses())
	lost.awaitAnswer(1, "sum(load)", 7)
	var backup string
	testtool.Eventually(t, "its claim is recorded", func() bool {
		lost.do(1, "GET /v1/backup", "", &backup)
		return len(testtool.MustGet(registry.ReadBackup([]byte(backup))).Custody) > 0
	})
	s, done := newSite(t, 1, true, func(c *Config) { c.Inventory = "" }), admin.Assigned{}
	s.do(1, "PUT /v1/backup", backup, nil)
	if s.do(1, "POST /v1/processes/assign", `{"process": "other", "stations": ["north"]}`, &done); len(done.Waiting) != 1 {
		t.Errorf("the move told of %v", done.Waiting)
	}
}
