package lineage

import (
	"slices"

	"halden.example/bracket/internal/model/clock"
)

// View is all that one server knows, at one moment, of its own log and of the others'.
type View struct {
	Self  int
	Now   clock.Time
	Own   *Summary
	Heard Heard
	// Witnesses are those that the field has shown. Any from before the rollback RolledBack is void.
	Witnesses  []Witness
	RolledBack uint64

	// Group and Ballot are those of its seat, and zero if it has none.
	Group, Ballot uint64
	HasLeader     bool
	// Absent is the servers that missed that group's founding, and have not been back.
	Absent []int
	// Free says that it would accept an invitation, and Restless that it has hoped long enough for a leader in its own group.
	Free, Restless bool
	// Hopeful says that the servers in its own log may yet gather.
	Hopeful bool
	// Aside says that it has taken the step StandAside, and Superseded that it has taken that one.
	Aside, Superseded bool
}

// Foreign reports whether this disk and one with that identity are of two clusters.
func (a *Summary) Foreign(identity string) bool {
	return a.Cluster != "" && identity != "" && identity != a.Cluster
}

func (v *View) recent(w *Word) bool { return v.Now.Sub(w.At) < DiskMemory }

// Strangers returns the servers whose disks are of another cluster.
func (v *View) Strangers() []int {
	return v.Heard.All(func(w *Word) bool { return v.recent(w) && v.Own.Foreign(w.Disk.Cluster) && (!w.Stray || w.Leads) })
}

// Claimant returns a server that has a log, to whose cluster an empty one may belong, or zero.
func (v *View) Claimant() int {
	return v.Heard.First(func(w *Word) bool { return v.recent(w) && w.Disk.Cluster != "" && !w.Disk.Barred })
}

// isRival reports whether a process of this cluster could found a group, or leads one. A stray that only seeks counts if its log is the better.
func (v *View) isRival(w *Word) bool {
	return v.recent(w) && !v.Own.Foreign(w.Disk.Cluster) && !w.Disk.Log.Empty() && w.Disk.Voter && (!w.Stray || w.Leads || w.Disk.Outranks(v.Own))
}

// Outranker returns a server, perhaps this one, whose disk outranks the given one, or zero.
func (v *View) Outranker(disk *Summary) int {
	if v.Own.Voter && v.Own.Outranks(disk) {
		return v.Self
	}
	return v.Heard.First(func(w *Word) bool { return v.isRival(w) && w.Disk.Outranks(disk) })
}

// Excluder returns the leader of a group that does not list this server, and whose log passes the test, or zero.
func (v *View) Excluder(test func(*Summary) bool) int {
	return v.Heard.First(func(w *Word) bool { return v.isRival(w) && w.Leads && !w.Listed && test(&w.Disk) })
}

// shuns reports whether a leader's group must end, as it will once it has heard this server's seek.
func (v *View) shuns(leader *Summary) bool {
	return v.Outranker(leader) != 0 || leader.History.RolledBack < v.RolledBack || slices.ContainsFunc(v.Witnesses, func(w Witness) bool {
		return w.Contradicts(leader, v.RolledBack)
	})
}
