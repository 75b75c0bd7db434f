package shaped

import (
	"cmp"
	"iter"
	"slices"
)

const (
	// blockSize is how many neighbouring sensors share a list of claims. It is small and fixed, since a list for a
	// whole station would fill up with sets that each have only a few of its sensors.
	blockSize = 16
	// maxClaims bounds a list, and so the demands that one sensor serves. The stalest give way.
	maxClaims = 64
)

// claims finds the demands that a sensor serves. It has a list for each block of sensors.
type claims [][]claim

// claim is a demand's part in one block, with a bit for each member.
type claim struct {
	*demand
	bits uint16
}

func newClaims(sensors int) claims { return make(claims, (sensors+blockSize-1)/blockSize) }

// blocksOf yields each block that has some of the members, which are in order, and a bit for each of those.
func blocksOf(members []int32) iter.Seq2[int32, uint16] {
	return func(yield func(int32, uint16) bool) {
		for len(members) > 0 {
			block, bits := members[0]/blockSize, uint16(0)
			for ; len(members) > 0 && members[0]/blockSize == block; members = members[1:] {
				bits |= 1 << (members[0] % blockSize)
			}
			if !yield(block, bits) {
				return
			}
		}
	}
}

// attach lists d wherever it is missing. A demand that gives way to it is marked as detached.
// It returns the work of finding those.
func (c claims) attach(d *demand) (visits int) {
	d.attached = true
	for block, bits := range blocksOf(d.members) {
		switch list, wanted := c[block], (claim{d, bits}); {
		case slices.Contains(list, wanted):
		case len(list) < maxClaims:
			c[block] = append(list, wanted)
		default:
			stalest := slices.MinFunc(list, func(a, b claim) int { return cmp.Compare(a.last, b.last) })
			stalest.attached, list[slices.Index(list, stalest)] = false, wanted
			visits += len(list) / 4
		}
	}
	return visits
}

func (c claims) remove(d *demand) {
	for block := range blocksOf(d.members) {
		c[block] = slices.DeleteFunc(c[block], func(listed claim) bool { return listed.demand == d })
	}
}

// on yields the demands that the sensor serves.
func (c claims) on(sensor int32) iter.Seq[*demand] {
	return func(yield func(*demand) bool) {
		for _, listed := range c[sensor/blockSize] {
			if listed.bits>>(sensor%blockSize)&1 == 1 && !yield(listed.demand) {
				return
			}
		}
	}
}

// anyStanding reports whether a standing demand has a member from first up to end.
func (c claims) anyStanding(first, end int32) bool {
	for block := first / blockSize; block*blockSize < end; block++ {
		from, to := max(0, first-block*blockSize), min(blockSize, end-block*blockSize)
		within := uint16(1<<to - 1<<from)
		if slices.ContainsFunc(c[block], func(listed claim) bool { return listed.bits&within != 0 && listed.standing }) {
			return true
		}
	}
	return false
}
