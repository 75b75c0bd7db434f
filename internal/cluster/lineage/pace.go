package lineage

// These give about four epochs a second for a day and a half, and add under nine minutes to the lead.
const paceRoom, msPerPacedEpoch = 1 << 19, 256

// PaceEpochs returns the least epoch of a group that is founded now.
//
// Two foundings on copies of the same disks differ only in the time, so that must rise with the wall clock. A clock that was once ahead
// leaves the epochs above it. The floor then rises slowly, until the clock catches up with it at MeetsClock.
func (h *History) PaceEpochs(nowMs uint64) uint64 {
	// A shorter lead ends sooner if it is left alone.
	if h.FoundedAbove > max(h.MeetsClock, nowMs+paceRoom) {
		h.MeetsClock = h.FoundedAbove + paceRoom
	}
	if nowMs >= h.MeetsClock {
		return nowMs
	}
	return h.MeetsClock - (h.MeetsClock-nowMs)/msPerPacedEpoch
}
