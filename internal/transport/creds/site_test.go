package creds

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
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

func TestPartyWhoseFolderWasMovedAwayCanBeRevoked(t *testing.T) {
	for _, end := range []func(*Site, string) error{(*Site).Revoke, (*Site).Replace} {
		site, moved := newSite(t), filepath.Join(t.TempDir(), "north")
		testtool.Must(t, os.Rename(site.Folder("north"), moved))
		wantError(t, site.Issue(Party{Name: "north", Stations: []string{"s"}}), "already has")
		testtool.Must(t, end(site, "north"))
		if !testtool.MustGet(folder{}.reread(site.Folder("server-1"))).revoked.hold(testtool.MustGet(readIdentity(moved)).Leaf) {
			t.Error("the key that was moved is not revoked")
		}
	}
}

func TestRevokingAnOlderCopyOfAFolderEndsTheLatestKeyToo(t *testing.T) {
	site := newSite(t)
	older := testtool.MustGet(os.ReadFile(filepath.Join(site.Folder("north"), identityFile)))
	testtool.Must(t, site.Replace("north"))
	latest := testtool.MustGet(readIdentity(site.Folder("north"))).Leaf
	testtool.Must(t, WriteFile(site.Folder("north"), identityFile, older))
	testtool.Must(t, site.Revoke("north"))
	if !testtool.MustGet(folder{}.reread(site.Folder("server-1"))).revoked.hold(latest) {
		t.Error("the latest key is not revoked")
	}
	testtool.Must(t, site.Issue(Party{Name: "north", Stations: []string{"s"}}))
}

func TestTokenFileIsOneHashToAReaderThatTrimsIt(t *testing.T) {
	site, path := newSite(t), func(s *Site) string { return filepath.Join(s.Folder("server-1"), tokenHashFile) }
	named := TokenFingerprint("revoked by an earlier release")
	testtool.Must(t, WriteFile(site.Folder(authorityFolder), tokenHashFile, []byte("\n"+revokedPrefix+named+"\n")))
	want := []string{named}
	for range 3 {
		testtool.Must(t, site.Replace(AdminFolder))
		want = append(want, TokenFingerprint(strings.TrimSpace(string(testtool.MustGet(os.ReadFile(filepath.Join(site.Folder(AdminFolder), TokenFile)))))))
	}
	text := string(testtool.MustGet(os.ReadFile(path(site))))
	if strings.TrimSpace(text) != want[3] {
		t.Errorf("the file is %q", text)
	}
	for saved, sound := range map[string]bool{text: true, strings.ReplaceAll(text, "\n", "\r\n"): true, strings.ReplaceAll(text, "\t", "    "): false} {
		testtool.Must(t, os.WriteFile(path(site), []byte(saved), 0o600))
		hashes, err := readTokenHashes(site.Folder("server-1"))
		if (err == nil) != sound || sound && (hashes.current != want[3] || !slices.Equal(hashes.revoked, want[:3])) {
			t.Errorf("got %+v and %v", hashes, err)
		}
	}
}
