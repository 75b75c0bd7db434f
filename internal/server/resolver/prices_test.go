package resolver

import (
	"testing"
	"time"
)

func TestPricesFollowWhatSearchesTakeButNeverPassTheirCount(t *testing.T) {
	const counted = 2 * time.Millisecond
	var p prices
	for _, c := range []struct{ took, want time.Duration }{{0, counted}, {counted / 4, counted / 4}, {time.Second, counted}} {
		for range 200 {
			p.learn(&stopwatch{counted: counted, took: c.took})
		}
		if got := p.of(counted); (got - c.want).Abs() > counted/100 {
			t.Errorf("after searches of %v, the price is %v", c.took, got)
		}
	}
}
