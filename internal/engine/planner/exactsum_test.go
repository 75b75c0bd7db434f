package planner

import (
	"math/rand/v2"
	"testing"

	"halden.example/bracket/internal/model/clock"
)

func TestExactSumOfScaledTermsPausesByItsWork(t *testing.T) {
	pauses := func(text string) (count int) {
		random := rand.New(rand.NewPCG(1, 2))
		p := newPlant(random, utility(random, 2400), Config{Stopwatch: func() clock.Time { return 0 }})
		defer p.Close()
		for p.ask(request(text, 0, 5000)); len(p.rounds) == 0; {
			p.run(ms)
		}
		p.workLeft, p.endPiece = usualPiece, func() { p.workLeft, count = usualPiece, count+1 }
		r := p.rounds[0]
		p.reader.sumDecimals(r.instant.At, r, &r.groups[0], nil)
		return count
	}
	if plain, scaled := pauses("sum(temperature)"), pauses("sum(temperature / rating) + sum(temperature * rating)"); scaled < 20*max(1, plain) {
		t.Errorf("a plain sum may pause %d times, and a scaled one only %d", plain, scaled)
	}
}
