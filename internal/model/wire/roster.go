package wire

// A roster's low bits count the changes to one station's sensors. Its high bits are its lead, which is zero before Level2.
const rosterLeadShift = 32

// RosterCount rises by exactly one with each change, so that a station can tell that it has missed one.
func RosterCount(roster uint64) uint64 { return roster & (1<<rosterLeadShift - 1) }

// RosterRank is the count and the lead together. It orders the incarnations of different stations.
func RosterRank(roster uint64) uint64 { return RosterCount(roster) + roster>>rosterLeadShift }

// RosterAbove is the roster with the same count, and enough of a lead to rank above rank.
func RosterAbove(roster, rank uint64) uint64 {
	return roster + (rank+1-min(rank+1, RosterRank(roster)))<<rosterLeadShift
}
