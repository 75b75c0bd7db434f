package sheet

import (
	"runtime/metrics"
	"strings"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

// largeAllocations counts those beyond the runtime's size classes, which end at 32 KiB.
func largeAllocations() uint64 {
	sample := []metrics.Sample{{Name: "/gc/heap/allocs-by-size:bytes"}}
	metrics.Read(sample)
	counts := sample[0].Value.Float64Histogram().Counts
	return counts[len(counts)-1]
}

func TestCountingTheRowsGrowsNoLargeBuffer(t *testing.T) {
	file := "id,quantity,min,max,note\n" + strings.Repeat("a,load,0,1,"+strings.Repeat("x", 1000)+"\n", 2000)
	table := testtool.MustGet(openTable(strings.NewReader(file)))
	before := largeAllocations()
	testtool.Must(t, table.checkLength())
	if grown := largeAllocations() - before; grown > 0 {
		t.Errorf("it made %d large allocations", grown)
	}
}
