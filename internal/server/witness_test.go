package server

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/cluster/lineage"
	"halden.example/bracket/internal/field/device"
	"halden.example/bracket/internal/field/driver"
	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/transport/creds"
	"halden.example/bracket/internal/transport/fieldlink"
)

// startWitness runs a station that starts with the given witness, and returns its latest.
func (s *site) startWitness(first *fieldlink.Witness) *atomic.Pointer[fieldlink.Witness] {
	kept, done := new(atomic.Pointer[fieldlink.Witness]), make(chan struct{})
	kept.Store(first)
	var dialing func() *tls.Config
	if s.authority != nil {
		dialing = testtool.MustGet(creds.Open(s.t.Context(), s.authority.Folder("field"))).Dialing
	}
	config := driver.Config{
		Stations: []string{"north"}, Servers: len(s.configs), Devices: device.NewNetwork(device.Options{Dir: s.t.TempDir()}),
		Links: fieldlink.DialAsWitness(s.t.Context(), s.fieldAddresses(), dialing, first, kept.Store), Generation: first.Generation,
	}
	go func() { defer close(done); driver.Run(s.t.Context(), config) }()
	s.t.Cleanup(func() { <-done })
	testtool.Eventually(s.t, "the station is given a witness", func() bool { return kept.Load() != first })
	return kept
}

func TestOldDiskServesNothingBesideAStationUntilARollback(t *testing.T) {
	t.Parallel()
	s, old := newSite(t, 1, true), t.TempDir()
	data, kept := s.configs[1].Data, s.startWitness(new(fieldlink.Witness))
	s.stopAll()
	testtool.Must(t, os.CopyFS(old, os.DirFS(data)))
	before := testtool.MustGet(lineage.DecodeWitness(kept.Load().Statement))
	s.start(1)
	s.awaitReady(1)
	s.do(1, "POST /v1/tokens", `{"name":"scada"}`, nil)
	testtool.Eventually(t, "the idle station is told", func() bool {
		return testtool.MustGet(lineage.DecodeWitness(kept.Load().Statement)).Last != before.Last
	})
	s.stopAll()
	testtool.Must(t, os.RemoveAll(data))
	testtool.Must(t, os.CopyFS(data, os.DirFS(old)))
	s.start(1)
	testtool.Eventually(t, "the server names the step", func() bool {
		err := s.callServer(s.admin, 1, "GET /readyz", "", nil)
		return err != nil && strings.Contains(err.Error(), "`bracket rollback")
	})
	testtool.Must(t, disk.PermitRollback(data))
	s.awaitReady(1)
	testtool.Eventually(t, "the permit is spent", func() bool { _, err := os.Stat(data + "/may-roll-back"); return err != nil })
}

func TestStationCannotStopTheSiteWithAWitnessOfItsOwn(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, true)
	given := s.startWitness(new(fieldlink.Witness)).Load()
	lie := testtool.MustGet(lineage.DecodeWitness(given.Statement))
	lie.Last.Index += 1000
	lie.Confirmed = lie.Last
	station := security{identity: testtool.MustGet(creds.Open(t.Context(), s.authority.Folder("field")))}
	for _, forged := range []*fieldlink.Witness{
		{Statement: lie.Encode(), Signature: given.Signature, Signer: given.Signer},
		testtool.MustGet(station.signWitness(lie)),
		testtool.MustGet(security{}.signWitness(lie)),
	} {
		forged.Serial = 0 // It then takes the true one, which a server offers only while it serves.
		s.startWitness(forged)
	}
	s.awaitReady(1)
}

func TestWitnessWhoseSignerIsRevokedIsSignedAgain(t *testing.T) {
	t.Parallel()
	for _, servers := range []int{1, 3} {
		s := newSite(t, servers, true)
		kept := s.startWitness(new(fieldlink.Witness))
		first := kept.Load()
		signer := testtool.MustGet(x509.ParseCertificate(first.Signer)).Subject.CommonName
		testtool.Must(t, s.authority.Revoke(signer))
		if servers == 1 {
			time.Sleep(3 * time.Second) // It logs its own revocation while it has no other key.
			testtool.Must(t, s.authority.Issue(creds.Party{Name: signer, Server: true, Hosts: []string{"127.0.0.1"}}))
		}
		testtool.Eventually(t, "another key signs", func() bool { return !bytes.Equal(kept.Load().Signer, first.Signer) })
	}
}

func TestStationFromARehearsalLeavesTheSiteServing(t *testing.T) {
	t.Parallel()
	for _, declared := range []bool{false, true} {
		s, spare, backup := newSite(t, 1, false), newSite(t, 1, false), ""
		s.do(1, "GET /v1/backup", "", &backup)
		if declared { // The backup then proves nothing.
			s.stopAll()
			s.startAndAwait(1)
		}
		spare.do(1, fmt.Sprint("PUT /v1/backup?if_version=1&rehearsal=", declared), backup, nil)
		spare.stopAll() // Its first witness is then from after the restore.
		spare.startAndAwait(1)
		s.startWitness(spare.startWitness(new(fieldlink.Witness)).Load())
		s.awaitReady(1)
	}
}

func TestStationTellsALoneServerOfAStartThatItsRecordLacks(t *testing.T) {
	t.Parallel()
	for _, putBack := range []bool{false, true} {
		s, old := newSite(t, 1, false), t.TempDir()
		config := s.configs[1]
		s.stopAll()
		testtool.Must(t, os.CopyFS(old, os.DirFS(config.raftDir()))) // As after a snapshot, the record's own files show nothing.
		s.startAndAwait(1)
		witness := s.startWitness(new(fieldlink.Witness))
		search := fmt.Sprintf("GET /v1/replies?from_ms=%d", time.Now().UnixMilli())
		if s.stopAll(); putBack {
			testtool.Must(t, os.RemoveAll(config.raftDir()))
			testtool.Must(t, os.CopyFS(config.raftDir(), os.DirFS(old)))
		}
		last := witness.Load()
		s.startAndAwait(1)
		testtool.Eventually(t, "the station is back", func() bool { return witness.Load().Generation > last.Generation })
		testtool.Eventually(t, fmt.Sprint("the record is damaged: ", putBack), func() bool {
			var found struct{ Damaged bool }
			return s.callServer(s.admin, 1, search, "", &found) == nil && found.Damaged == putBack
		})
	}
}
