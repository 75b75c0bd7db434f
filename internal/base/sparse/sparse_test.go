package sparse

import (
	"math/rand/v2"
	"testing"
)

func TestColumnAgreesWithAMap(t *testing.T) {
	const indexes = 5 * chunkSize
	var column Column[int32]
	random, want := rand.New(rand.NewPCG(1, 1)), map[int32]*int32{}
	for range indexes {
		index := random.Int32N(indexes)
		if made := column.Make(index, indexes); want[index] == nil {
			want[index], *made = made, *made+index
		}
	}
	for index := range int32(indexes) {
		if got := column.At(index); got != want[index] || got != nil && *got != index {
			t.Fatalf("index %d has another's value", index)
		}
	}
}
