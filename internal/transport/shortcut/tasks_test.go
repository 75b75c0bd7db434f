package shortcut

import (
	"slices"
	"testing"
)

func TestQuietLaneDoesNotWaitBehindAFlood(t *testing.T) {
	var done []string
	waiting := lanes{}
	add := func(owner string) {
		lane := Lane{Owner: owner}
		waiting[lane] = append(waiting[lane], task{run: func() { done = append(done, owner) }})
	}
	for range 1000 {
		add("flood")
	}
	add("quiet")
	waiting.afterAll(func() { done = append(done, "end") })
	for len(waiting) > 0 {
		turn := waiting.take(nil)
		if len(turn) > 2*mostOfLane {
			t.Fatalf("no request is read during %d tasks", len(turn))
		}
		for _, t := range turn {
			t.run()
		}
	}
	if quiet, end := slices.Index(done, "quiet"), slices.Index(done, "end"); quiet > mostOfLane || end != 1001 || len(done) != 1002 {
		t.Errorf("of %d tasks, the quiet one came at %d, and the one that follows all at %d", len(done), quiet, end)
	}
}
