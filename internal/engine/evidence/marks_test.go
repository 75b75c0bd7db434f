package evidence

import (
	"math/rand/v2"
	"testing"
)

func TestMarksCountAsTheCutDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var marks Marks
	for range 500 {
		keys, cut := make([]Key, min(1+random.IntN(MostMarks+100), MostMarks)), CutAt(float64(random.IntN(21)-10))
		for i := range keys {
			lo := float32(random.IntN(21) - 10)
			keys[i] = keyOf(lo, lo+float32(random.IntN(5)))
		}
		marks.Mark(cut, keys)
		if len(keys) >= 32 && marks[0] != markWord(cut, keys[:32]) {
			t.Fatal("this processor's own way differs from the plain one")
		}
		for first := range keys {
			own := keys[first:min(first+1+random.IntN(32), len(keys))]
			surely, maybe := marks.Above(uint(first), uint(len(own)))
			if wantSurely, wantMaybe := cut.Above(own); surely != wantSurely || maybe != wantMaybe {
				t.Fatalf("%d keys from %d of %d gave %d to %d, want %d to %d", len(own), first, len(keys), surely, maybe, wantSurely, wantMaybe)
			}
		}
	}
}
