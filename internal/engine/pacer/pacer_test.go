package pacer

import (
	"testing"
	"time"

	"halden.example/bracket/internal/clock"
)

const site, manyLinks = 100_000, 1000

// planned has the probes of one plan queued, but for those that left at once.
func planned(links, probes int) (p Pacer, left int) {
	p = New(0, site)
	p.Adjust(0, links)
	for turns := p.Plan(0, 1000, 0); probes > 0; probes-- {
		if turn := turns.Next(); p.Clears(0, turn) {
			p.Sent()
			left++
		} else {
			p.Enqueue(0, Departure{Turn: turn})
		}
	}
	return p, left
}

// run sends what is due until the end, while every round trip is queued for so long.
func run(p *Pacer, links int, from, until, queued time.Duration) (left int) {
	for now := clock.Time(from); now < clock.Time(until); {
		now = now.Add(time.Millisecond)
		p.Timed(queued)
		p.Adjust(now, links)
		for range p.Due(now) {
			p.Sent()
			left++
		}
	}
	return left
}

func TestFewLinksGetEachProbeAtItsTurn(t *testing.T) {
	p, left := planned(fewLinks, site)
	if later := run(&p, fewLinks, 0, 100*time.Millisecond, time.Second); left != 320 || later != 10_000 {
		t.Errorf("%d left at once and %d in the next 100 ms", left, later)
	}
}

func TestJamSlowsProbesThatAlreadyHaveTurns(t *testing.T) {
	p, _ := planned(manyLinks, site)
	run(&p, manyLinks, 0, 500*time.Millisecond, 50*time.Millisecond)
	jammed := run(&p, manyLinks, 500*time.Millisecond, time.Second, 50*time.Millisecond)
	if jammed < 4900 || jammed > 5500 || p.Delay() != 50*time.Millisecond {
		t.Errorf("%d left in half a second of a jam, with a delay of %v; want about 5,000", jammed, p.Delay())
	}
	if cleared := run(&p, manyLinks, time.Second, 1500*time.Millisecond, 0); cleared < 3*jammed/2 {
		t.Errorf("only %d left in the half second after it", cleared)
	}
}
