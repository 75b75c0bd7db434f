package shaped

import (
	"slices"
	"testing"

	"halden.example/bracket/internal/wire"
)

func TestMarksOfTwoCountsStayInOrderAndAreJoinedAtOnePlace(t *testing.T) {
	a := []wire.Mark{{At: 1, Rate: 1}, {At: 3, Rate: 0.5}, {At: 9, Rate: 1}}
	b := []wire.Mark{{At: 2, Rate: 1}, {At: 3, Rate: 0.5}, {At: 4, Rate: 1}}
	want := []wire.Mark{a[0], b[0], {At: 3, Rate: 0.75}, b[2], a[2]}
	if one, other := merged(a, b), merged(b, a); !slices.Equal(one, want) || !slices.Equal(other, want) {
		t.Errorf("got %v and %v", one, other)
	}
}
