package fieldlink

import (
	"slices"
	"testing"
)

func TestProcessIgnoresTheShareOfAServerThatIsBehind(t *testing.T) {
	var taken []string
	l := Dial(t.Context(), nil, nil)
	l.FollowShare(NewShare(nil, nil), func(s *Share) { taken = append(taken, s.Given...) })
	for _, s := range []Share{
		{Generation: 5, Revision: 9, Given: []string{"first"}},
		{Generation: 5, Revision: 8, Given: []string{"behind"}},
		{Generation: 6, Revision: 1, Given: []string{"restored"}},
		{Generation: 5, Revision: 10, Given: []string{"cut off"}},
	} {
		l.takeShare(&s)
	}
	if !slices.Equal(taken, []string{"first", "restored"}) {
		t.Errorf("it took %v", taken)
	}
}
