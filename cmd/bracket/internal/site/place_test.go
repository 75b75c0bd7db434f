package site

import (
	"path/filepath"
	"testing"
)

func TestPlaceFollowsTheDeviceFolder(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new")
	if first := placeOf(dir); placeOf(dir) != first || placeOf(t.TempDir()) == first {
		t.Error("a folder is not known again, or another passes for it")
	}
}
