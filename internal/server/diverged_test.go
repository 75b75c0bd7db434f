package server

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/httpapi"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/testkit/testtool"
)

// copyDisk returns a function that puts the stopped server's disk back to what it is now.
func (s *site) copyDisk(n int) (putBack func()) {
	saved, data := s.t.TempDir(), s.configs[n].Data
	testtool.Must(s.t, os.CopyFS(saved, os.DirFS(data)))
	return func() {
		testtool.Must(s.t, os.RemoveAll(data))
		testtool.Must(s.t, os.CopyFS(data, os.DirFS(saved)))
	}
}

func (s *site) startAndAwait(servers ...int) {
	s.t.Helper()
	for _, n := range servers {
		s.start(n)
	}
	for _, n := range servers {
		s.awaitReady(n)
	}
}

func TestLateDiskKeepsItsChangesAsideAndItsRevocationsInForce(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, true)
	var issued admin.IssuedToken
	s.do(1, "POST /v1/tokens", `{"name":"contractor"}`, &issued)
	s.stopAll()
	putBack := s.copyDisk(2)
	s.startAndAwait(1, 2)
	s.do(1, "DELETE /v1/tokens/contractor", "", nil)
	s.do(1, "PUT /v1/inventory", sensorsCSV+"only-here,south,load,0,10,200,5,2\n", nil)
	s.stopAll()
	putBack()
	s.startAndAwait(2, 3)
	s.startAndAwait(1)

	contractor := s.connect(issued.Secret)
	for n := range s.configs {
		testtool.Eventually(t, "the token is refused", func() bool {
			err := s.callServer(contractor, n, "GET /v1/catalog", "", nil)
			return err != nil && strings.Contains(err.Error(), "revoked")
		})
	}
	testtool.Eventually(t, "the log is reported", func() bool { return strings.Contains(s.status(1).Conflict, "diverged-") })
	backups := testtool.MustGet(filepath.Glob(filepath.Join(s.configs[1].Data, "raft", "diverged-*.json")))
	if len(backups) != 1 || !strings.Contains(string(testtool.MustGet(os.ReadFile(backups[0]))), "only-here") {
		t.Fatalf("the backups are %q", backups)
	}
	if saved := testtool.MustGet(registry.ReadBackup(testtool.MustGet(os.ReadFile(backups[0])))); len(saved.Clusters) != 1 {
		t.Errorf("the backup names the clusters %q, so a restore would not stop their disks", saved.Clusters)
	}
}

func TestDiskFromBeforeARestoreServesNoToken(t *testing.T) {
	t.Parallel()
	s, backup := newSite(t, 3, true), ""
	var issued admin.IssuedToken
	s.do(1, "POST /v1/tokens", `{"name":"contractor"}`, &issued)
	s.do(1, "GET /v1/backup", "", &backup)
	s.stopAll()
	first, second := s.copyDisk(1), s.copyDisk(2)
	s.loseEveryDisk()
	s.startAndAwait(1, 2, 3)
	s.do(1, "PUT /v1/backup", backup, nil)
	s.stops[1]()
	s.stops[2]()
	first()
	second()
	for n := 1; n <= 2; n++ {
		s.start(n)
		s.awaitAlive(n)
		testtool.Eventually(t, "it knows of the restore", func() bool { return s.status(n).Phase == "superseded" })
		if s.callServer(s.connect(issued.Secret), n, "GET /v1/catalog", "", nil) == nil {
			t.Errorf("server %d takes the token", n)
		}
	}
}

func TestDeletedLogDoesNotBringBackTheFirstInventory(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, false)
	s.do(1, "PUT /v1/inventory", sensorsCSV+"d,south,load,0,10,200,5,2\n", nil)
	s.stops[1]()
	testtool.Must(t, os.RemoveAll(filepath.Join(s.configs[1].Data, "raft")))
	s.start(1)
	s.awaitAlive(1)
	testtool.Eventually(t, "the server leads", func() bool { return s.status(1).Phase == "leader" })
	time.Sleep(50 * seedPoll)
	if status := s.status(1); status.Sensors != 0 {
		t.Errorf("it has %d of 4 sensors", status.Sensors)
	}
}

func TestLostDiskThatTurnsUpEndsARevivedToken(t *testing.T) {
	t.Parallel()
	s, backup := newSite(t, 3, true), ""
	var issued admin.IssuedToken
	s.do(1, "POST /v1/tokens", `{"name":"contractor"}`, &issued)
	s.do(1, "GET /v1/backup", "", &backup)
	s.do(1, "DELETE /v1/tokens/contractor", "", nil)
	s.expectLostDiskToEndTheTokensOf(backup)
}

// An earlier release may have restored the backup with its secrets, so a lost disk's revocations must still reach the new cluster.
func (s *site) expectLostDiskToEndTheTokensOf(backup string) {
	t := s.t
	s.stopAll()
	turnUp := s.copyDisk(3)
	s.loseEveryDisk()
	s.startAndAwait(1, 2, 3)
	s.do(1, "PUT /v1/backup?if_version=1", backup, nil)
	s.stops[3]()
	turnUp()
	s.start(3)
	token := testtool.MustGet(registry.ReadBackup([]byte(backup))).Tokens[0]
	testtool.Eventually(t, "the backup's secret is revoked", func() bool {
		var now registry.Backup
		return s.callServer(s.admin, 1, "GET /v1/backup", "", &now) == nil && slices.Contains(now.Revoked, token.Fingerprint())
	})
}

func TestUpgradedDiskThatTurnsUpEndsATokenThatAnOldBackupRevived(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, true)
	s.putDisks("format-1")
	s.startAndAwait(1, 2, 3)
	s.do(1, "DELETE /v1/tokens/scada", "", nil)
	s.expectLostDiskToEndTheTokensOf(string(format1("backup.json")))
}

func TestTokenRevokedInARehearsalStaysGoodAtTheSite(t *testing.T) {
	t.Parallel()
	s, backup := newSite(t, 3, true), ""
	s.do(1, "POST /v1/tokens", `{"name":"shedding"}`, nil)
	s.do(1, "GET /v1/backup", "", &backup)
	s.stopAll()
	first, second := s.copyDisk(1), s.copyDisk(2)
	own := s.copyDisk(3)
	s.loseEveryDisk()
	s.startAndAwait(1, 2, 3)
	// As under an earlier release, the rehearsal revokes the very secret that the site uses.
	saved := testtool.MustGet(registry.ReadBackup([]byte(backup)))
	revoking := registry.State{Site: inventory.SiteOf(testtool.MustGet(sheet.ReadSaved(strings.NewReader(saved.Inventory)))), Revoked: []string{saved.Tokens[0].Fingerprint()}}
	s.do(1, "PUT /v1/backup", string(testtool.MustGet(revoking.Backup(saved.Clusters))), nil)
	s.stopAll()
	rehearsed := s.copyDisk(3)
	first()
	second()
	own()
	s.startAndAwait(1, 2, 3)
	s.stops[3]()
	rehearsed()
	s.start(3)
	testtool.Eventually(t, "the spare is heard", func() bool { return s.status(1).Conflict != "" })
	time.Sleep(4 * tellRevocationsEvery)
	s.stops[3]()
	var list httpapi.TokenList
	testtool.Eventually(t, "the tokens are listed", func() bool { return s.callServer(s.admin, 1, "GET /v1/tokens", "", &list) == nil })
	if len(list.Tokens) != 1 {
		t.Errorf("the site has %v", list.Tokens)
	}
}
