package server

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/httpapi"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/transport/creds"
)

func TestRestoreRevivesNoRevokedToken(t *testing.T) {
	s, secrets, backup := newSite(t, 1, true), map[string]string{}, ""
	for _, name := range []string{"leaked", "scada", "shedding"} {
		var issued admin.IssuedToken
		s.do(1, "POST /v1/tokens", `{"name":"`+name+`","role":"operator","priority":"high","budget":7}`, &issued)
		secrets[name] = issued.Secret
	}
	var listed, relisted string
	s.do(1, "GET /v1/tokens", "", &listed)
	s.do(1, "GET /v1/backup", "", &backup)
	s.do(1, "DELETE /v1/tokens/leaked", "", nil)
	s.stopAll()
	s.startAndAwait(1)

	letIn := func(secrets map[string]string) (names []string) {
		for name, secret := range secrets {
			if s.callServer(s.connect(secret), 1, "GET /v1/status", "", nil) == nil {
				names = append(names, name)
			}
		}
		return slices.Sorted(slices.Values(names))
	}
	renewed := map[string]string{}
	restore := func(query, code, want string) {
		t.Helper()
		var a admin.Applied
		err := s.callServer(s.admin, 1, "PUT /v1/backup?"+query, backup, &a)
		maps.Copy(renewed, a.NewSecrets)
		got := fmt.Sprint(len(a.NewSecrets), " secrets, left out ", a.TokensLeftOut, ", old ", letIn(secrets), ", new ", letIn(renewed))
		if codeOf(err) != code || got != want {
			t.Errorf("%q gave %v and %s", query, err, got)
		}
	}
	restore("", "", "0 secrets, left out [leaked], old [scada shedding], new []")

	s.stopAll()
	s.loseEveryDisk()
	s.startAndAwait(1)
	restore("trust_tokens=*", "unknown_parameter", "0 secrets, left out [], old [], new []")
	restore("dry_run=true", "", "0 secrets, left out [], old [], new []")
	restore("", "", "3 secrets, left out [], old [], new [leaked scada shedding]")
	if s.do(1, "GET /v1/tokens", "", &relisted); relisted != listed {
		t.Errorf("%s came back as %s", listed, relisted)
	}
	restore("", "", "0 secrets, left out [], old [], new [leaked scada shedding]")
	s.do(1, "DELETE /v1/tokens/scada", "", nil)
	restore("", "", "0 secrets, left out [scada], old [], new [leaked shedding]")

	s.do(1, "PUT /v1/inventory", withMax(s.export(), "a", 20), nil)
	restore("", "conflict", "0 secrets, left out [], old [], new [leaked shedding]")
}

func TestRepeatedRevocationNamesTheServersThatMayLackIt(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, false)
	s.do(1, "POST /v1/tokens", `{"name":"scada"}`, nil)
	leader, down := s.status(1).Leader, s.follower()
	s.stops[down]()
	s.do(leader, "DELETE /v1/tokens/scada", "", nil)
	if err := s.callServer(s.admin, leader, "DELETE /v1/tokens/scada", "", nil); codeOf(err) != "not_found_unconfirmed" || !strings.Contains(err.Error(), "not confirmed") {
		t.Errorf("got %v", err)
	}
}

// revokeBehindACopy replaces the administrator's token and the field's key, and waits until the cluster has recorded both.
// It returns the site's folder as it was before.
func (s *site) revokeBehindACopy() (old *creds.Site) {
	s.t.Helper()
	dir := filepath.Join(s.dir, "old-credentials")
	testtool.Must(s.t, os.CopyFS(dir, os.DirFS(s.authority.Folder(""))))
	testtool.Must(s.t, errors.Join(s.authority.Replace(creds.AdminFolder), s.authority.Replace("field")))
	s.admin = s.connect(tokenOf(s.authority))
	for n := range s.configs {
		testtool.Eventually(s.t, "the registry has both revocations", func() bool {
			var backup registry.Backup
			return s.callServer(s.admin, n, "GET /v1/backup", "", &backup) == nil && len(backup.Revoked) == 2
		})
	}
	return testtool.MustGet(creds.OpenSite(dir))
}

func tokenOf(site *creds.Site) string {
	return strings.TrimSpace(string(testtool.MustGet(os.ReadFile(filepath.Join(site.Folder(creds.AdminFolder), creds.TokenFile)))))
}

func (s *site) startWithCredentialsOf(old *creds.Site, n int) {
	c := s.configs[n]
	c.Credentials = old.Folder(fmt.Sprint("server-", n))
	s.configs[n] = c
	s.start(n)
}

func (s *site) expectShutOut(old *creds.Site, n int) {
	s.t.Helper()
	if err := s.callServer(s.connect(tokenOf(old)), n, "GET /v1/status", "", nil); err == nil {
		s.t.Errorf("server %d takes the replaced token", n)
	}
	field := testtool.MustGet(creds.Open(s.t.Context(), old.Folder("field")))
	conn := testtool.MustGet(tls.Dial("tcp", s.configs[n].Field, field.Dialing()))
	defer func() { _ = conn.Close() }()
	// In TLS 1.3 a caller learns of its refusal only when it reads.
	if _, err := io.ReadAll(conn); err == nil || !strings.Contains(err.Error(), "bad certificate") {
		s.t.Errorf("server %d tells the replaced field process %v", n, err)
	}
}

func TestOlderCredentialsReviveNothing(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, true)
	old := s.revokeBehindACopy()
	s.stopAll()
	s.startWithCredentialsOf(old, 1)
	s.awaitAlive(1)
	s.expectShutOut(old, 1) // It has no leader, and knows only its disk.

	testtool.Must(t, os.RemoveAll(s.configs[3].Data))
	s.startWithCredentialsOf(old, 2)
	s.startWithCredentialsOf(old, 3)
	for n := range s.configs {
		s.awaitReady(n)
		s.expectShutOut(old, n)
	}
}

func TestRestoreBringsRevocationsBack(t *testing.T) {
	t.Parallel()
	s, backup := newSite(t, 1, true), ""
	old := s.revokeBehindACopy()
	s.do(1, "GET /v1/backup", "", &backup)
	s.stopAll()
	s.loseEveryDisk()
	s.startWithCredentialsOf(old, 1)
	s.awaitReady(1)
	testtool.Must(t, s.callServer(s.connect(tokenOf(old)), 1, "PUT /v1/backup", backup, nil))
	s.expectShutOut(old, 1)
}

func TestRevokedLeaderIsCutOffOnceOneServerIsTold(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, true, func(c *Config) { // The site's commands do not change a copy.
		testtool.Must(t, os.CopyFS(c.Data+"-credentials", os.DirFS(c.Credentials)))
		c.Credentials = c.Data + "-credentials"
	})
	leader := s.status(1).Leader
	told, third := leader%3+1, (leader+1)%3+1
	s.stops[told]() // So it has no link to the leader, over which the news could yet slip.
	testtool.Must(t, s.authority.Revoke(fmt.Sprint("server-", leader)))
	list := testtool.MustGet(os.ReadFile(filepath.Join(s.authority.Folder(fmt.Sprint("server-", told)), "revoked.pem")))
	testtool.Must(t, creds.WriteFile(s.configs[told].Credentials, "revoked.pem", list))
	s.start(told)
	testtool.Within(t, time.Minute, "the third server follows another", func() bool {
		var status httpapi.Status
		return s.callServer(s.admin, third, "GET /v1/status", "", &status) == nil && status.Ready && status.Leader != 0 && status.Leader != leader
	})
}
