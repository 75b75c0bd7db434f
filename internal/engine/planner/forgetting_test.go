package planner

import (
	"fmt"
	"testing"

	"halden.example/bracket/internal/model/clock"
)

func TestFloodOfLargeSetsIsForgottenSoonerThanAFew(t *testing.T) {
	for sets, want := range map[int]int{10: 10, 1000: 0} {
		rd, parts := &reader{layouts: map[string]*layout{"small": {}}}, make([]part, manyParts+1)
		for i := range sets {
			rd.layouts[fmt.Sprint(i)] = &layout{parts: parts}
		}
		rd.forgetIdle(0)
		if rd.forgetIdle(clock.Time(idleLife / 2)); len(rd.layouts) != want+1 {
			t.Errorf("%d of %d were kept, with a small one", len(rd.layouts), sets)
		}
	}
}
