package share

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestRotaKeepsTheOrderOfAPlainLine(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var r rota
	var line []*party
	for step := range 100_000 {
		switch at := random.IntN(12); {
		case at >= len(line):
			line = append(line, &party{inside: random.IntN(4)})
			r.join(line[len(line)-1])
		case random.IntN(2) == 0:
			r.drop(line[at])
			line = slices.Delete(line, at, at+1)
		default:
			var want *party
			limit := random.IntN(5)
			if first := slices.IndexFunc(line, func(p *party) bool { return p.inside < limit }); first >= 0 {
				want, line = line[first], slices.Concat(line[first+1:], line[:first+1])
			}
			if r.take(limit) != want {
				t.Fatalf("at step %d, another had the turn", step)
			}
		}
	}
}
