package creds

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

func TestInterruptedIssueLeavesNoUnrecordedKeyAndCanBeRepeated(t *testing.T) {
	for _, blocked := range []string{"pole", "authority/issued"} {
		site, pole := testtool.MustGet(Create(filepath.Join(t.TempDir(), "site"))), Party{Name: "pole", Device: true}
		testtool.Must(t, os.Symlink("nowhere", site.Folder(blocked)))
		if site.Issue(pole) == nil {
			t.Fatalf("%s did not stop it", blocked)
		}
		if _, err := readIdentity(site.Folder("pole")); err == nil {
			t.Errorf("with %s blocked, the party has a key", blocked)
		}
		testtool.Must(t, os.Remove(site.Folder(blocked)))
		testtool.Must(t, site.Issue(pole))
		testtool.MustGet(readIdentity(site.Folder("pole")))
		if bytes.Contains(testtool.MustGet(os.ReadFile(site.certificateFiles("pole")[1])), []byte("KEY-----")) || site.Issue(pole) == nil {
			t.Errorf("with %s blocked, the issue was not finished", blocked)
		}
	}
}

func TestKeyIsListedUntilItIsRevoked(t *testing.T) {
	site := testtool.MustGet(Create(filepath.Join(t.TempDir(), "site"), Party{Name: "a", Device: true}, Party{Name: "b", Device: true}, Party{Name: "c", Device: true}))
	testtool.Must(t, os.RemoveAll(site.Folder("a")))
	testtool.Must(t, site.Revoke("b"))
	if got := testtool.MustGet(site.Holders()); len(got) != 2 || got[0].Name != "a" || got[1].Name != "c" {
		t.Errorf("got %v", got)
	}
}
