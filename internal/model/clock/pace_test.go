package clock

import (
	"testing"
	"time"
)

func TestPaceAllowsOneBurstAfterAnyLullAndThenItsRate(t *testing.T) {
	const cost, burst = time.Millisecond, 10 * time.Millisecond
	p := Rested
	for _, began := range []Time{Time(-time.Hour), Time(time.Hour)} {
		allowed := 0
		for now := began; now.Sub(began) <= time.Second; now = now.Add(cost / 4) {
			for p.Allow(now, cost, burst) {
				allowed++
			}
		}
		if wait := p.Wait(began.Add(time.Second)); allowed != 1011 || wait != cost {
			t.Errorf("%d were allowed in a second, and the next waits %v", allowed, wait)
		}
	}
}
