package lineage

import (
	"cmp"
	"maps"
	"slices"
)

// IsNamed reports whether a backup or a history that has these names may speak of this disk's cluster.
func (a *Summary) IsNamed(names ...string) bool {
	return slices.Contains(names, a.Cluster) || slices.Contains(names, Unnamed) && a.History.MayBeUnnamed()
}

// Outranks reports whether a has confirmed changes that b lacks, and not the other way round. What a rollback gave up
// counts for nothing, so any change is enough against it.
// It has no cycles, since a then has the later rollback, or its last confirmed change lies deeper in the tree than b's.
func (a *Summary) Outranks(b *Summary) bool {
	if a.History.RolledBack != b.History.RolledBack {
		return a.History.RolledBack > b.History.RolledBack && b.History.Lacks(a.History.Last())
	}
	return b.History.Lacks(a.History.Confirmed) && (a.History.Has(b.History.Confirmed) || a.History.mayHaveForgotten(b.History.Confirmed))
}

// displaces reports whether a is the better to found on, whatever the ballots say. present has the disks that would take part.
//
// Ballots put groups in order only while disks keep their promises. After that they compare two wall clocks.
// It has no cycles, since a has the later rollback, or more of what a majority holds, or as much and more besides.
// An operator chooses only where none of those holds.
func (a *Summary) displaces(b *Summary, present map[int]*Summary) bool {
	ours, theirs := &a.History, &b.History
	later := cmp.Compare(ours.RolledBack, theirs.RolledBack)
	if a.Group == b.Group || later < 0 || later == 0 && !theirs.Lacks(ours.Last()) {
		return false
	}
	if !slices.Equal(a.Voters, b.Voters) && !a.conflictsWith(b) { // Its voters may never gather, and b must not wait for them.
		return false
	}
	return a.outnumbers(b, present) || b.leaptOver(a) && (later > 0 || ours.Has(theirs.Last())) || later == 0 && a.isChosenOver(b, present)
}

// outnumbers reports whether most voters of each log side with a, so that b has a majority of neither. A lone voter counts for nothing, as in prevails.
func (a *Summary) outnumbers(b *Summary, present map[int]*Summary) bool {
	return a.isBackedAgainst(b, a.Voters, present) && (a.isBackedAgainst(b, b.Voters, present) || b.IsOneOf(a))
}

// isBackedAgainst reports whether most of the voters are present with disks that have a's last change, or another of a's that b lacks.
// The last may not have got far when the servers stopped.
func (a *Summary) isBackedAgainst(b *Summary, voters []int, present map[int]*Summary) bool {
	backers := 0
	for _, server := range voters {
		disk := present[server]
		if disk == nil || disk.History.RolledBack != a.History.RolledBack {
			continue
		}
		if disk.History.Has(a.History.Last()) || slices.ContainsFunc(slices.Concat(a.History.Runs, disk.History.Runs), func(change Position) bool {
			return a.History.Has(change) && disk.History.Has(change) && b.History.Lacks(change)
		}) {
			backers++
		}
	}
	return 2*backers > len(voters)
}

// isChosenOver reports whether only a clock orders the two, and only a has the changes of the server that was last asked for a rollback.
func (a *Summary) isChosenOver(b *Summary, present map[int]*Summary) bool {
	chosen := new(Summary)
	for _, server := range slices.Sorted(maps.Keys(present)) {
		if disk := present[server]; disk.Chosen > max(chosen.Chosen, a.History.RolledBack) {
			chosen = disk
		}
	}
	wanted := chosen.History.Last()
	return (a.leaptOver(b) || b.leaptOver(a)) && a.History.Has(wanted) && b.History.Lacks(wanted) && !b.outnumbers(a, present)
}

// conflictsWith reports whether each log has changes of its own, and only a wall clock puts the two in order.
func (a *Summary) conflictsWith(b *Summary) bool {
	return b.Voter && (a.leaptOver(b) || b.leaptOver(a)) && a.History.RolledBack == b.History.RolledBack &&
		a.History.Lacks(b.History.Last()) && b.History.Lacks(a.History.Last()) && !a.Outranks(b) && !b.Outranks(a)
}

// disputes reports whether two logs conflict and have other voters, so that each may have a majority. A lone voter is left to prevails.
func (a *Summary) disputes(b *Summary) bool {
	return !slices.Equal(a.Voters, b.Voters) && a.conflictsWith(b) && !a.IsOneOf(b) && !b.IsOneOf(a)
}

// Rivals returns the servers whose logs conflict with a, where neither displaces the other. A missing disk, or else an operator, must choose.
func (a *Summary) Rivals(present map[int]*Summary) (servers []int) {
	for server, b := range present {
		if a.conflictsWith(b) && !b.displaces(a, present) && !a.displaces(b, present) {
			servers = append(servers, server)
		}
	}
	slices.Sort(servers)
	return servers
}

// MustWait reports whether a conflicts with a log that it does not displace. Give it the disks of busy servers too,
// since the one with the better log is busy as soon as it begins to found.
func (a *Summary) MustWait(heard map[int]*Summary) bool {
	for _, b := range heard {
		if a.conflictsWith(b) && !a.displaces(b, heard) && (!b.displaces(a, heard) || !b.isOutranked(heard)) {
			return true
		}
	}
	return false
}

// isOutranked reports whether a can found nothing, so that nobody need wait for it to.
func (a *Summary) isOutranked(heard map[int]*Summary) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(heard)), func(other *Summary) bool { return other.Voter && other.Outranks(a) })
}

// leaptOver proves that a's higher ballot came from a wall clock, and from founders that knew nothing of b's group.
// Two groups with one ballot knew nothing of each other either.
func (a *Summary) leaptOver(b *Summary) bool {
	return a.Log.Ballot == b.Log.Ballot && a.Group != b.Group || slices.ContainsFunc(a.History.Leaps, func(skipped Range) bool { return skipped.Has(b.Log.Ballot) })
}

// Beats falls back on which was founded later, and within one group on Raft's order.
func (a *Summary) Beats(b *Summary) bool {
	return a.Outranks(b) || !b.Outranks(a) && a.Log.Compare(b.Log) >= 0
}

// prevails chooses between two groups that have a leader, or could found one. A server confirms whatever it is given while it
// is alone, so being founded later is no reason for it to stop a majority that lists it.
func prevails(a, b *Summary) bool {
	switch {
	case a.Outranks(b) || b.Outranks(a):
		return a.Outranks(b)
	case a.IsOneOf(b) || b.IsOneOf(a):
		return b.IsOneOf(a)
	}
	return a.Beats(b)
}

// IsOneOf reports whether one server alone votes in a, and b lists that one among others.
// Servers that a only lists count for nothing, since it has added them by itself too.
func (a *Summary) IsOneOf(b *Summary) bool {
	alike := len(b.Voters) == 1 && len(a.Servers) > 1
	return len(a.Voters) == 1 && len(b.Servers) > 1 && !alike && slices.Contains(b.Servers, a.Voters[0])
}

// Empty reports whether the disk has no log.
func (a Stamp) Empty() bool { return a == Stamp{} }

// Compare orders logs by their groups, and within one group as Raft does.
func (a Stamp) Compare(b Stamp) int {
	return cmp.Or(cmp.Compare(a.Ballot, b.Ballot), cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
}
