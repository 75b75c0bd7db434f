package creds

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"halden.example/bracket/internal/lab/testtool"
)

func TestChangesMadeAtOnceAreAllKept(t *testing.T) {
	site := newSite(t)
	var ended []string
	for i := range 8 {
		name := fmt.Sprint("field-", i)
		testtool.Must(t, site.Issue(Party{Name: name, Stations: []string{name}}))
		ended = append(ended, fingerprintOf(testtool.MustGet(site.certificateOf(name)).SerialNumber))
	}
	var commands sync.WaitGroup
	for i := range 8 {
		commands.Go(func() {
			own := testtool.MustGet(OpenSite(site.dir))
			if err := own.Revoke(fmt.Sprint("field-", i)); err != nil {
				t.Error(err)
			}
			if err := own.Replace(AdminFolder); err != nil {
				t.Error(err)
			}
		})
	}
	commands.Wait()
	server := testtool.MustGet(folder{}.reread(site.Folder("server-1")))
	for _, fingerprint := range ended {
		if !server.revoked[fingerprint] {
			t.Errorf("certificate %s is not revoked", fingerprint)
		}
	}
	if len(server.revoked) != 16 {
		t.Errorf("%d certificates and tokens are revoked, want 8 of each", len(server.revoked))
	}
}

func TestReplacementThatFailsStillRevokesTheFirstKeyWhenRepeated(t *testing.T) {
	site := newSite(t)
	first := testtool.MustGet(site.certificateOf("north"))
	damaged := filepath.Join(site.Folder("server-2"), identityFile)
	sound := testtool.MustGet(os.ReadFile(damaged))
	testtool.Must(t, os.WriteFile(damaged, nil, 0o600))
	wantError(t, site.Replace("north"), "not a PEM file")
	wantError(t, site.Issue(Party{Name: "server-2", Server: true}), "not a PEM file")
	testtool.Must(t, os.WriteFile(damaged, sound, 0o600))
	testtool.Must(t, site.Replace("north"))
	if !testtool.MustGet(folder{}.reread(site.Folder("server-1"))).revoked.hold(first) {
		t.Error("the first key is not revoked")
	}
}

func TestMistakenReissueRevokesNothing(t *testing.T) {
	site := newSite(t)
	wantError(t, site.Reissue(Party{Name: "server-2", Server: true, Hosts: []string{"two:7400"}}), "port")
	if revoked := open(t, site, "server-1").Revocations(); len(revoked) > 0 {
		t.Errorf("%v is revoked", revoked)
	}
}

func TestOnlyAPartyCanBeRevoked(t *testing.T) {
	site, other := newSite(t), newSite(t)
	testtool.Must(t, os.Symlink(authorityFolder, site.Folder("link")))
	for _, name := range []string{"authority/", "./authority", "north/../authority", "link", testtool.MustGet(filepath.Rel(site.dir, other.Folder("north")))} {
		wantError(t, site.Revoke(name), "no server or field process")
	}
	testtool.Must(t, testtool.MustGet(OpenSite(site.dir)).Revoke("north/"))
}
