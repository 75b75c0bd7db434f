package standing

import "testing"

func TestNamesCombineAsSetsDo(t *testing.T) {
	var sets []Names
	for _, listed := range [][]string{nil, {"a"}, {"b"}, {"a", "b"}} {
		sets = append(sets, only(listed), allBut(listed))
	}
	for _, x := range sets {
		for _, y := range sets {
			for _, name := range []string{"a", "b", "c"} {
				if x.and(y).has(name) != (x.has(name) && y.has(name)) || x.or(y).has(name) != (x.has(name) || y.has(name)) {
					t.Errorf("%v and %v are wrong about %s", x, y, name)
				}
			}
		}
	}
}
