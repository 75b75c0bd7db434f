package deal

import (
	"slices"
	"testing"
)

func TestWidthsTakeTheCheapestOffersAndNoMore(t *testing.T) {
	shares := []*Group{{Offers: Offers{}.With(10, 80, 1).With(5, 5, 1).With(5, 6, 1)}, {Offers: Offers{}.With(20, 40, 1)}, {Offers: Offers{}.With(20, 40, 1)}}
	for _, g := range shares {
		g.Total.Expected.Hi = 20
	}
	if got, want := shares[0].Offers, (Offers{{0, 10, 11, 2}, {6, 10, 80, 1}}); !slices.Equal(got, want) {
		t.Errorf("the offers are %v, not %v", got, want)
	}
	for target, want := range map[float64][]float64{70: {20, 20, 20}, 56: {16, 20, 20}, 45: {10, 15, 20}, 4: {4, 0, 0}, 0: {0, 0, 0}} {
		if got, _, _ := Widths(shares, target); !slices.Equal(got, want) {
			t.Errorf("%v was dealt as %v, not %v", target, got, want)
		}
	}
}
