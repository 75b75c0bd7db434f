package durable

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

func TestFileIsPrivateAndLeavesNothingBehind(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new", "folder")
	path := filepath.Join(dir, "file")
	testtool.Must(t, MkdirAll(dir))
	testtool.Must(t, WriteFile(path, []byte("old")))
	testtool.Must(t, WriteFile(path, []byte("new")))
	content, err := os.ReadFile(path)
	testtool.Must(t, err)
	info, err := os.Stat(path)
	testtool.Must(t, err)
	if string(content) != "new" || info.Mode().Perm() != 0o600 {
		t.Errorf("got %q with mode %v", content, info.Mode())
	}
	testtool.Must(t, Remove(path))
	testtool.Must(t, os.Remove(dir)) // It fails unless the folder is empty.
}

func TestFileIsWrittenThroughLinks(t *testing.T) {
	t.Chdir(t.TempDir())
	testtool.Must(t, MkdirAll("volume/backups"))
	for link, target := range map[string]string{"mount": "volume/backups", "mount/latest": "../file", "site": "mount/latest", "round": "round"} {
		testtool.Must(t, os.Symlink(target, strings.Replace(link, "mount/", "volume/backups/", 1)))
	}
	for _, content := range []string{"new", "replaced"} {
		testtool.Must(t, WriteFile("site", []byte(content)))
		if got, err := os.ReadFile("volume/file"); string(got) != content {
			t.Errorf("got %q and %v", got, err)
		}
	}
	testtool.Must(t, syscall.Mkfifo("pipe", 0o600))
	for _, path := range []string{"round", "pipe", "mount"} {
		if WriteFile(path, nil) == nil {
			t.Errorf("%s was replaced", path)
		}
	}
}
