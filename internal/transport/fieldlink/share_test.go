package fieldlink

import (
	"slices"
	"sync/atomic"
	"testing"

	"halden.example/bracket/internal/model/wire"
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

func TestShareEndsOnlyIfNoServerHasAssignments(t *testing.T) {
	old, upgraded, raised := wire.Levels{Lowest: 1, Highest: 1}, wire.Supported(), wire.Supported().From(wire.Level2)
	for _, c := range []struct {
		servers []wire.Levels
		ends    bool
	}{{[]wire.Levels{old}, true}, {[]wire.Levels{upgraded, old}, true}, {[]wire.Levels{upgraded}, false}, {[]wire.Levels{raised, old}, false}} {
		l, share := &Links{streams: make([]atomic.Pointer[stream], len(c.servers))}, NewShare([]string{"quarry"}, nil)
		l.FollowShare(share, func(s *Share) { share = s })
		for server, levels := range c.servers {
			l.open(server, &stream{levels: levels, scheduled: true})
		}
		if (len(share.Given) == 0) != c.ends {
			t.Errorf("beside servers at %v it has %v", c.servers, share.Given)
		}
	}
}
