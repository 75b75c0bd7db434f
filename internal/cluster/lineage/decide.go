package lineage

import (
	"cmp"
	"maps"
	"slices"
)

// Step is what a server should do about the logs that it knows of.
type Step int

const (
	// Wait changes nothing.
	Wait Step = iota
	// Found starts a group on its own log, once enough servers are there.
	Found
	// Join takes a seat in the caller's group.
	Join
	// StandAside leaves its group, and serves nothing until it has caught up with a better log.
	StandAside
	// Contest tells the leader of a worse group about its own.
	Contest
	// Unlisted serves nothing, since the cluster goes on without it. Removed also keeps its log from ever founding.
	Unlisted
	Removed
	// Doubt neither serves nor founds while the stranger is heard. DoubtAloud also gives up leading, so that its followers seek, and hear the stranger too.
	Doubt
	DoubtAloud
	// Superseded stops for good.
	Superseded
)

// Decide takes the word that has just come, which is already in v.Heard, or nil when only time has passed.
// After StandAside, ask again, since the same word may be a call to join.
func (v *View) Decide(w *Word) Step {
	switch {
	case w == nil && v.hasBestDisk():
		return Found
	case w == nil:
		return Wait
	case v.Own.Foreign(w.Disk.Cluster):
		return v.meetStranger(w)
	case w.Leads && v.Superseded:
		return Wait
	case !v.Aside && v.isRival(w) && !v.Own.Log.Empty() && w.Disk.Group != v.Own.Group && w.Disk.Outranks(v.Own):
		return StandAside
	case !w.Leads && v.HasLeader && v.isMatchedBy(w):
		return StandAside
	case !w.Leads:
		return Wait
	case v.HasLeader:
		return v.meetOtherLeader(&w.Disk)
	default:
		return v.answerCall(w)
	}
}

// hasBestDisk compares this server with those that are free to found, listed in its own log or not.
func (v *View) hasBestDisk() bool {
	own := v.Own
	if !v.Free || !own.Voter || v.Outranker(own) != 0 || v.Excluder(func(leader *Summary) bool { return prevails(leader, own) }) != 0 {
		return false
	}
	present := map[int]*Summary{v.Self: own}
	for _, w := range v.Heard {
		if w.Seeks() && slices.Contains(w.Seek.Hears, v.Self) && w.Seek.Free {
			present[w.Server] = &w.Seek.Disk
		}
	}
	founders := maps.Clone(present)
	maps.DeleteFunc(founders, func(_ int, disk *Summary) bool { return !disk.Voter || v.Outranker(disk) != 0 })
	displaced := func(disk *Summary) bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(founders)), func(other *Summary) bool { return other.displaces(disk, present) })
	}
	for server, other := range founders {
		ahead := cmp.Or(other.Log.Compare(own.Log), v.Self-server) > 0
		// An empty server founds only with its own list, which may leave this one out.
		if ahead && !displaced(other) && (!other.Log.Empty() || slices.Contains(own.Servers, server)) {
			return false
		}
	}
	return !displaced(own)
}

// meetStranger stops this server if the stranger's cluster has taken the place of its own. Only a leader that lists it does so for good.
// Any other stranger may be a spare on which a backup was tried out, or the last machine of a retired cluster, and counts only while it is heard.
//
// Otherwise nothing on two clusters' disks says which one is wanted. So a stranger counts as missing, and only an operator replaces its disk.
func (v *View) meetStranger(w *Word) Step {
	own, stranger := v.Own, &w.Disk
	restored, listed := own.IsNamed(stranger.History.Supersedes...), slices.Contains(stranger.Servers, v.Self)
	// A server that founded alone did so only because it could not hear the cluster that lists it.
	premature := own.History.Untried && own.IsOneOf(stranger)
	// A group that was founded without that server would not have been, had it heard this in time.
	unproven := !v.HasLeader || slices.Contains(v.Absent, w.Server)
	switch {
	case stranger.Barred || stranger.IsNamed(own.History.Supersedes...):
	// One that has been told of other servers may be a real site, which is growing onto machines that were not emptied.
	case w.Leads && listed && (restored || premature && len(own.History.Listed) == 1):
		return Superseded
	case premature:
		return Doubt
	case restored && unproven && (listed || slices.Contains(own.Voters, w.Server)):
		return DoubtAloud
	}
	return Wait
}

// isMatchedBy reports whether a seeker's log could run as well as this server's, and only a clock would choose between them.
func (v *View) isMatchedBy(w *Word) bool {
	if !v.isRival(w) || !v.Own.disputes(&w.Disk) {
		return false
	}
	seekers := map[int]*Summary{}
	for _, other := range v.Heard {
		if v.isRival(other) && !other.Leads {
			seekers[other.Server] = &other.Disk
		}
	}
	return w.Disk.isBackedAgainst(v.Own, w.Disk.Voters, seekers)
}

// meetOtherLeader takes a call while this server has a leader of its own.
func (v *View) meetOtherLeader(leader *Summary) Step {
	switch {
	case leader.Group == v.Group:
	case v.Own.Group != v.Group: // Its disk does not speak for the group yet.
	case prevails(leader, v.Own):
		return StandAside
	case prevails(v.Own, leader):
		return Contest
	}
	return Wait
}

func (v *View) answerCall(w *Word) Step {
	switch own, leader := v.Own, &w.Disk; {
	case v.shuns(leader):
	case !w.Listed && !own.Log.Empty() && leader.Beats(own) && leader.History.Has(own.History.Last()):
		return Removed
	case !w.Listed:
		return Unlisted
	case v.holdsOutAgainst(leader):
	case v.Group == 0 || v.Group != leader.Group && (v.Restless || leader.Log.Ballot > v.Ballot):
		return Join
	}
	return Wait
}

// holdsOutAgainst reports whether the servers that this disk lists may yet gather, and would then stop the leader.
// That is so of a lone one that would cost it confirmed changes, and of one whose log it disputes.
func (v *View) holdsOutAgainst(leader *Summary) bool {
	own := v.Own
	return v.Hopeful && own.Voter && (own.disputes(leader) || leader.IsOneOf(own) && leader.History.Lacks(own.History.Confirmed) && prevails(own, leader))
}
