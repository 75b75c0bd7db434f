package server

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/testkit/testtool"
)

// testdata/format-1 holds the disks of a cluster that the fifth release ran, and its last backup.
// Server 3 missed the last generation, and the two changes made in it.
func format1(name string) []byte { return recorded("format-1", name) }

func recorded(format, name string) []byte {
	return testtool.MustGet(os.ReadFile(filepath.Join("testdata", format, name)))
}

// expectFormat1Content takes the new secrets of a restore, if there was one.
func (s *site) expectFormat1Content(n int, query string, secrets ...string) {
	s.t.Helper()
	var saved string
	s.do(n, "GET /v1/backup"+query, "", &saved)
	got, want := testtool.MustGet(registry.ReadBackup([]byte(saved))), testtool.MustGet(registry.ReadBackup(format1("backup.json")))
	for i, secret := range secrets {
		want.Tokens[i].Hash = sha256.Sum256([]byte(secret))
	}
	digest := func(b *registry.Backup) inventory.Digest {
		return testtool.MustGet(sheet.ReadSaved(bytes.NewReader([]byte(b.Inventory)))).Digest()
	}
	if digest(got) != digest(want) || !bytes.Contains([]byte(got.Inventory), []byte("flooded pit")) || len(got.Tokens) != 1 || got.Tokens[0] != want.Tokens[0] {
		s.t.Errorf("server %d has %s", n, saved)
	}
}

func (s *site) putDisks(format string) {
	s.stopAll()
	for n, c := range s.configs {
		disk := testtool.MustGet(io.ReadAll(testtool.MustGet(gzip.NewReader(bytes.NewReader(recorded(format, fmt.Sprint("server-", n, ".db.gz")))))))
		testtool.Must(s.t, os.WriteFile(filepath.Join(c.raftDir(), "log.db"), disk, 0o600))
	}
}

func TestClusterOfFormat1DisksUpgrades(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, false)
	s.putDisks("format-1")
	s.start(1)
	s.awaitAlive(1)
	s.expectFormat1Content(1, "?allow_stale=true")
	s.start(2)
	s.awaitReady(2)
	s.start(3) // Its disk is still of format 1, and the others' no longer are.
	for n := range s.configs {
		s.awaitReady(n)
		s.expectFormat1Content(n, "")
	}
}

func TestFormat1BackupIsRestored(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, false)
	var restored admin.Applied
	s.do(1, "PUT /v1/backup?if_version=1", string(format1("backup.json")), &restored)
	s.expectFormat1Content(1, "", restored.NewSecrets["scada"])
}

func TestEarlierReleasesDisksAreSplitWhole(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, false, func(c *Config) { c.PartitionSize = 2 })
	s.putDisks("format-1")
	for range 2 {
		for n := range s.configs {
			s.start(n)
		}
		s.awaitReady(1)
		testtool.Eventually(t, "the site is split", func() bool {
			var status struct{ Field struct{ Partitions []any } }
			s.do(1, "GET /v1/status", "", &status)
			return len(status.Field.Partitions) == 2
		})
		s.expectFormat1Content(1, "")
		s.stopAll()
	}
}
