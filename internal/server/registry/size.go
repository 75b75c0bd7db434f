package registry

import (
	"fmt"

	"halden.example/bracket/internal/model/inventory"
)

const (
	// MaxText is how far patches may grow an inventory's text, for each million sensors or part of one.
	MaxText = 256 << 20
	// MaxBackup is the largest backup that is restored, and the largest file that is applied.
	MaxBackup = 1792 << 20
	// MaxRows leaves a backup room for its tokens, questions and edits.
	MaxRows = MaxBackup - 128<<20
)

// CheckSize refuses a site that could not be run, or whose export or backup might be too large to come back.
// It passes one that is no larger than the present one.
func (s *State) CheckSize(next *inventory.Site) error {
	if size := next.Bulk().File; size > MaxRows && size > s.Site.Bulk().File {
		return fmt.Errorf("the inventory's rows could take %d MiB in a backup, and may take only %d; shorten its cells, or remove labels", size>>20+1, MaxRows>>20)
	}
	if size := largestSlice(next); size > inventory.MaxPartitionSensors && size > largestSlice(s.Site) {
		return fmt.Errorf("one partition would hold %d sensors, and the most is %d; start the servers with a smaller --partition-size, such as 100000", size, inventory.MaxPartitionSensors)
	}
	return nil
}

func largestSlice(site *inventory.Site) (sensors int) {
	for _, v := range site.Slices() {
		sensors = max(sensors, v.Len())
	}
	return sensors
}

// CheckGrowth keeps an operator's labels from filling the servers' memory.
func (s *State) CheckGrowth(next *inventory.Site) error {
	const million = 1_000_000
	most := MaxText * ((next.Size() + million - 1) / million)
	if size := next.Bulk().Text; size > most && size > s.Site.Bulk().Text {
		return fmt.Errorf("the inventory would hold %d MiB of text, and may grow to only %d", size>>20+1, most>>20)
	}
	return nil
}
