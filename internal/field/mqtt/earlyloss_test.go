package mqtt

import (
	"testing"
	"time"
)

// The node has sent too few messages for its silence to stand out.
func TestKnownBugEarlySilenceHidesABirth(t *testing.T) {
	for _, before := range []int{5, 40} {
		p := newPlant()
		p.beat(10, time.Second)
		p.beBorn()
		p.beat(before, time.Second)
		p.value++
		p.pass(time.Duration(p.seq) * time.Second)
		clear(p.values)
		p.beat(1, time.Second)
		expectBug(t, "a lost birth", p.shown(metricSource+"m"), "10 of 0s")
	}
}
