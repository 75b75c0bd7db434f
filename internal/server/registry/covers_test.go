package registry

import (
	"strings"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/lab/testtool"
)

// stateAfter makes a first inventory, and then the changes that the letters name.
func stateAfter(letters string) *State {
	first := testtool.MustGet(testtool.MustGet(inventory.Read(strings.NewReader("id,quantity,min,max\na,load,0,1\n"))).MarshalBinary())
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

func TestStateCoversOnlyWhatItIsKnownToHave(t *testing.T) {
	for _, c := range []struct {
		later, earlier string
		want           bool
	}{
		{"", "", true}, {"tdq", "tdq", true}, {"mnt", "", true}, {"mn", "m", true}, {"qtrm", "qt", true}, {"tq", "t", true},
		{"", "m", false}, {"nm", "m", false}, {"m", "t", false}, {"tm", "td", false}, {"m", "tr", false}, {"m", "q", false}, {"qm", "qu", false},
	} {
		if got := stateAfter(c.later).Covers(stateAfter(c.earlier)); got != c.want {
			t.Errorf("%q covers %q: %v", c.later, c.earlier, got)
		}
	}
}
