package lineage

import "slices"

const (
	msPerPacedEpoch = 256
	// paceClearance is the most that a founding adds to its disks' epoch, which the floor must pass.
	paceClearance = 1024
)

// paceRooms are what pacing may add to a lead: 4 s or 9 minutes. Each lasts some 200 times as long.
// A longer one would let a single start with a slow clock put the epochs far ahead.
// They are few, since two foundings on copies of the same disks are in order only if they choose the same one.
var paceRooms = []uint64{1 << 12, 1 << 19}

// PaceEpochs returns the least epoch of a group that is founded now.
//
// Two foundings on copies of the same disks differ only in the time, so that must rise with the wall clock. A clock that was once ahead
// leaves the epochs above it. The floor then rises slowly, until the clock catches up with it at MeetsClock.
func (h *History) PaceEpochs(nowMs uint64) uint64 {
	// A shorter lead ends sooner if it is left alone.
	if h.FoundedAbove > max(h.MeetsClock, nowMs+paceRooms[0]) {
		lasts := func(room uint64) bool { return paced(h.FoundedAbove+room, nowMs) > h.FoundedAbove+paceClearance }
		if i := slices.IndexFunc(paceRooms, lasts); i >= 0 {
			h.MeetsClock = h.FoundedAbove + paceRooms[i]
		}
	}
	return paced(h.MeetsClock, nowMs)
}

func paced(meetsClock, nowMs uint64) uint64 {
	if nowMs >= meetsClock {
		return nowMs
	}
	return meetsClock - (meetsClock-nowMs)/msPerPacedEpoch
}
