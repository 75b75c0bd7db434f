package breach

import "testing"

// After a move away and back, a frame that was read under newer limits can seem the earlier.
func TestStretchLastsAsLongAsEachThatItStandsFor(t *testing.T) {
	var places []Place
	for version := range uint64(3) {
		for frame := range uint64(4) {
			places = append(places, Place{Station: "north", Inventory: version, Frame: frame})
		}
	}
	for _, first := range places {
		for _, second := range places {
			a, b := &Stretch{At: first}, &Stretch{At: second}
			for _, end := range places {
				if !end.Ends(b) && (end.Ends(a.Join(b)) || end.Ends(a) && a.Outlasts(b)) {
					t.Fatalf("a value at %+v ends the stretch at %+v with that at %+v", end, second, first)
				}
			}
		}
	}
}
