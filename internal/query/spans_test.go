package query

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAmongAgreesWithALookAtEverySensor(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 10))
	for range 500 {
		var set Set
		var spans Spans
		var want []int32
		memberShare, spanShare := random.Float64(), random.Float64()
		for i := range int32(60) {
			member, spanned := random.Float64() < memberShare, random.Float64() < spanShare
			if member {
				set.Members = append(set.Members, i)
			}
			if spanned {
				spans = spans.With(Span{i, i + 1})
			}
			if member && spanned {
				want = append(want, i)
			}
		}
		if got := slices.Concat(slices.Collect(set.Among(spans))...); !slices.Equal(got, want) {
			t.Fatalf("%v among %v: got %v", set.Members, spans, got)
		}
	}
}
