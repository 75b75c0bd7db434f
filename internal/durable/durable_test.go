package durable

import (
	"os"
	"path/filepath"
	"testing"

	"halden.example/bracket/internal/lab/testtool"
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
