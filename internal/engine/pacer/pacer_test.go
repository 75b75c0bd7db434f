package pacer

import (
	"testing"
	"time"

	"halden.example/bracket/internal/clock"
)

const site, manyLinks, manyQueries = 100_000, 1000, 1000

// plan queues the probes of one plan, but for those that leave at once.
func plan(p *Pacer, links, queries, probes int) (left int) {
	p.Adjust(0, links, queries)
	for turns := p.Plan(0, queries, 0); probes > 0; probes-- {
		if turn := turns.Next(); p.Clears(0, turn) {
			p.Sent()
			left++
		} else {
			p.Enqueue(0, Departure{Turn: turn})
		}
	}
	return left
}

// run sends what is due until the end, while many queries wait and every round trip is queued for so long.
func run(p *Pacer, links int, from, until, queued time.Duration) (left int) {
	for now := clock.Time(from); now < clock.Time(until); {
		now = now.Add(time.Millisecond)
		p.Timed(queued)
		p.Adjust(now, links, manyQueries)
		for range p.Due(now) {
			p.Sent()
			left++
		}
	}
	return left
}

func about(got, want int) bool { return 100*got > 98*want && 100*got < 102*want }

func TestFewLinksKeepTheirPaceThroughSlowRoundTrips(t *testing.T) {
	p := New(0, site)
	left := plan(&p, fewLinks, manyQueries, site)
	if later := run(&p, fewLinks, 0, 100*time.Millisecond, time.Second); left != 320 || !about(left+later, 10_000) {
		t.Errorf("%d left at once and %d in the next 100 ms", left, later)
	}
}

func TestColdStartIsPacedAlthoughItsFirstPlansHadTheEngineToThemselves(t *testing.T) {
	p := New(0, site)
	left := plan(&p, fewLinks, 1, site/2)
	for range 150 {
		left += plan(&p, fewLinks, manyQueries, 300)
	}
	if later := run(&p, fewLinks, 0, 200*time.Millisecond, 0); !about(left, 2300) || !about(left+later, 20_300) {
		t.Errorf("%d left at once and %d in the next 200 ms; want 20,000 in all", left, later)
	}
}

func TestJamSlowsProbesThatAlreadyHaveTurns(t *testing.T) {
	p := New(0, site)
	plan(&p, manyLinks, manyQueries, site)
	run(&p, manyLinks, 0, 500*time.Millisecond, 50*time.Millisecond)
	jammed := run(&p, manyLinks, 500*time.Millisecond, time.Second, 50*time.Millisecond)
	if jammed < 4900 || jammed > 5500 || p.Delay() != 50*time.Millisecond {
		t.Errorf("%d left in half a second of a jam, with a delay of %v; want about 5,000", jammed, p.Delay())
	}
	if cleared := run(&p, manyLinks, time.Second, 1500*time.Millisecond, 0); cleared < 3*jammed/2 {
		t.Errorf("only %d left in the half second after it", cleared)
	}
}
