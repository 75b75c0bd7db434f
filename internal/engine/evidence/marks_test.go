package evidence

import (
	"math/rand/v2"
	"testing"
)

func TestMarksCountAsTheCutDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var marks, under Marks
	for trial := range 600 {
		keys, upper, lower := make([]Key, min(1+random.IntN(MostMarks+100), MostMarks)), random.IntN(21)-10, random.IntN(21)-10
		surely, maybe := make([]int, len(keys)+1), make([]bool, len(keys))
		for i := range keys {
			lo := random.IntN(21) - 10
			hi := lo + random.IntN(5)
			passes, mayPass := lo > upper, hi > upper
			switch trial % 3 {
			case 1:
				passes, mayPass = !mayPass, !passes
			case 2:
				passes, mayPass = passes || hi <= lower, mayPass || lo <= lower
			}
			keys[i], surely[i+1], maybe[i] = keyOf(float32(lo), float32(hi)), surely[i]+int(bit(passes)), mayPass && !passes
		}
		cut := CutAt(float64(upper))
		if marks.Mark(cut, keys); len(keys) >= 32 && marks.words[0] != markWord(cut, keys[:32]) {
			t.Fatal("this processor's own way differs from the plain one")
		}
		switch trial % 3 {
		case 1:
			marks.Invert()
		case 2:
			under.Mark(CutAt(float64(lower)), keys)
			under.Invert()
			marks.Or(&under)
		}
		if marks.Passing() != surely[len(keys)] {
			t.Fatalf("trial %d: %d pass, want %d", trial, marks.Passing(), surely[len(keys)])
		}
		for first, next := len(keys)-1, len(keys); first >= 0; first-- {
			if maybe[first] {
				next = first
			}
			count := min(1+random.IntN(32), len(keys)-first)
			if got, want := marks.PassingAmong(first, count), surely[first+count]-surely[first]; got != want || marks.NextInDoubt(first) != next {
				t.Fatalf("trial %d, %d keys from %d: %d pass and %d is in doubt, want %d and %d", trial, count, first, got, marks.NextInDoubt(first), want, next)
			}
		}
	}
}
