package chores

import (
	"runtime"
	"slices"
	"testing"
)

func TestEveryPieceIsDoneOnceByTheEnd(t *testing.T) {
	for helpers := range 4 {
		for pieces := range 40 {
			done := make([]int, pieces)
			Start(pieces, helpers, func(piece int) {
				runtime.Gosched()
				done[piece]++
			}).Finish()
			if slices.ContainsFunc(done, func(times int) bool { return times != 1 }) {
				t.Fatalf("with %d helpers, the pieces were done %v times", helpers, done)
			}
		}
	}
}
