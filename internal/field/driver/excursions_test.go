package driver

import (
	"context"
	"os"
	"testing"
)

func TestOnlyAStationsLatestBreachesWaitForTheDisk(t *testing.T) {
	f := newExcursionFiles(t.TempDir())
	for n := range 100 {
		f.keep("north", make([]keptBreach, n%2))
	}
	waiting := f.changes.Take()
	if len(waiting) != 1 {
		t.Fatalf("%d lists wait", len(waiting))
	}
	f.changes.Put(waiting[0])
	ended, end := context.WithCancel(t.Context())
	end()
	f.run(ended)
	if _, err := os.Stat(f.path("north")); err != nil {
		t.Errorf("the last list was not saved: %v", err)
	}
}
