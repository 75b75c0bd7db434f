package site

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"halden.example/bracket/internal/model/custody"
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

func TestStartsThatComeTogetherAreAllNoted(t *testing.T) {
	command := stationCommand{Station: []string{"p"}, deviceFlags: deviceFlags{DeviceDir: t.TempDir()}}
	all := make([]custody.Claimant, 4)
	var starting sync.WaitGroup
	for i := range all {
		starting.Go(func() { all[i], _ = command.claimant(nil) })
	}
	starting.Wait()
	next, earlier := command.claimant(nil)
	for _, who := range all {
		if who.Place != next.Place || earlier.lacks(who.Start) {
			t.Errorf("%+v is not among %v of %+v", who, earlier, next)
		}
	}
}
