package registry

import (
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/testkit/testtool"
)

// stateAfter makes a first inventory, and then the changes that the letters name.
func stateAfter(letters string) *State {
	first := testtool.MustGet(testtool.MustGet(sheet.Read(strings.NewReader("id,quantity,min,max\na,load,0,1\n"))).MarshalBinary())
	token := Token{Name: "desk", Role: Reader, Priority: Normal, Hash: Hash{1}}
	return testtool.MustGet(Read(func(r *Registry) error {
		for _, letter := range "i" + letters {
			s := r.State()
			c := map[rune]Change{
				'i': {Inventory: first},
				'm': {Mark: &Mark{"a", "flooded"}, Edit: s.NewEdit("desk", nil)},
				'n': {Mark: &Mark{"a", "burnt"}, Edit: s.NewEdit("desk", nil)},
				't': {SetTokens: true, Tokens: []Token{token}},
				'r': {Revoked: []string{token.Fingerprint()}},
				'd': {SetTokens: true}, // as earlier releases revoked
				'q': {PutQuestions: []api.Standing{{Name: "q"}}},
				'u': {RemoveQuestion: "q"},
			}[letter]
			c.ID, c.Base = s.LastChange<<8|uint64(letter), s.Revision
			r.Apply(testtool.MustGet(c.Encode()))
		}
		return nil
	}))
}

func TestStateCoversOneThatItsLogHasPassedThrough(t *testing.T) {
	for later, earlier := range map[string]string{"td": "t", "qu": "q", "tdt": "td", "quq": "qu"} {
		log, joiner := open(t, nil), open(t, nil)
		log.state.Store(stateAfter(later))
		if joiner.Restore(log.Snapshot()); !joiner.State().Covers(stateAfter(earlier)) {
			t.Errorf("%q does not cover %q", later, earlier)
		}
	}
}

func TestStateCoversOnlyWhatItIsKnownToHave(t *testing.T) {
	for _, c := range []struct {
		later, earlier string
		want           bool
	}{
		{"", "", true}, {"tdq", "tdq", true}, {"mnt", "", true}, {"mn", "m", true}, {"qtrm", "qt", true}, {"tq", "t", true},
		{"", "m", false}, {"nm", "m", false}, {"m", "t", false}, {"tm", "td", false}, {"m", "tr", false}, {"m", "q", false}, {"qm", "qu", false},
	} {
		later := stateAfter(c.later)
		byContent := *later // as after a snapshot of an earlier release
		byContent.EarlierChanges = nil
		for _, s := range []*State{later, &byContent} {
			if got := s.Covers(stateAfter(c.earlier)); got != c.want {
				t.Errorf("%q covers %q: %v", c.later, c.earlier, got)
			}
		}
	}
}

func TestSignOutThatHasLapsedIsNotMissed(t *testing.T) {
	for expiresIn, want := range map[time.Duration]bool{-time.Hour: true, time.Hour: false} {
		earlier, later := *stateAfter("t"), *stateAfter("tq")
		earlier.Revoked, later.EarlierChanges = []string{Token{Hash: Hash{2}, ExpiresAtMs: time.Now().Add(expiresIn).UnixMilli()}.signedOut()}, nil
		if got := later.Covers(&earlier); got != want {
			t.Errorf("with a sign-out that lapses in %v, it is covered: %v", expiresIn, got)
		}
	}
}
