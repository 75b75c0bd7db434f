package site

import (
	"os"
	"path/filepath"
	"testing"
)

func TestPlaceFollowsTheDeviceFolder(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new")
	if first := placeOf(dir); placeOf(dir) != first || placeOf(t.TempDir()) == first {
		t.Error("a folder is not known again, or another passes for it")
	}
}

func TestCopyOfADeviceFolderIsAnotherPlace(t *testing.T) {
	dir, copied := t.TempDir(), t.TempDir()
	first := placeOf(dir)
	if err := os.CopyFS(copied, os.DirFS(dir)); err != nil {
		t.Fatal(err)
	}
	if placeOf(copied) == first {
		t.Error("the copy passes for the folder")
	}
}
