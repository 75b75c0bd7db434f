package site

import (
	"os"
	"path/filepath"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

func TestCloneLacksTheStartsSinceItsDiskWasCopied(t *testing.T) {
	original, clone := t.TempDir(), t.TempDir()
	before, _ := noteStart(original, "p")
	testtool.Must(t, os.CopyFS(clone, os.DirFS(original)))
	since, _ := noteStart(original, "p")
	for range 3 {
		if _, earlier := noteStart(clone, "p"); earlier.lacks(before) || !earlier.lacks(since) {
			t.Errorf("of %d and %d, it has %v", before, since, earlier)
		}
	}
}

func TestFolderLacksNoneOfItsOwnStarts(t *testing.T) {
	dir := t.TempDir()
	unlisted, _ := noteStart(filepath.Join(dir, "missing"), "p")
	all := []uint64{unlisted}
	for range keptStarts + 2 {
		id, earlier := noteStart(dir, "p")
		for _, id := range all {
			if earlier.lacks(id) || len(earlier) > keptStarts {
				t.Fatalf("it lacks %d, or keeps too many: %v", id, earlier)
			}
		}
		all = append(all, id)
	}
}
