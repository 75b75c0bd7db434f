package standing

import (
	"maps"
	"slices"

	"halden.example/bracket/internal/model/clock"
)

// briefing is how a server comes to count towards a majority, after its start and after each change of members.
// Its earlier start, or a majority of the earlier members, may have held a no. It must first learn of that, or else assume it.
type briefing struct {
	briefed bool
	// among is the members under which it was last briefed, if it ever was.
	among []int
	// intact says that it has forgotten nothing, and sawChange that its earlier start cannot have had the present members.
	intact, sawChange bool
	// These servers have this one's list of members, and have sent it all their results. Those in briefedBy count already.
	// Those in movedWith are intact, and each is given with its own among.
	briefedBy []int
	movedWith map[int][]int
	// A majority of the present members has waited for this server since neededSince.
	neededSince clock.Time
}

func newBriefing() briefing {
	return briefing{movedWith: map[int][]int{}, neededSince: clock.Never}
}

// noteMembers withdraws every vote when the members change, since majorities of two lists need not share a server.
func (b *Scheduler) noteMembers(c Condition) {
	servers := union(c.Others, []int{b.self})
	if slices.Equal(servers, b.servers) {
		return
	}
	next := newBriefing()
	if b.servers == nil {
		next.intact = c.Newcomer
	} else {
		next.intact, next.among, next.sawChange = b.intact, b.among, true
	}
	b.briefing = next
	b.servers, b.edition = servers, b.edition+1
	for _, e := range b.entries {
		e.latest, e.shown = e.latest.withoutHolders(), e.shown.withoutHolders()
	}
	b.postEverything()
}

// noteBriefer takes the post of a server that has sent everything.
func (b *Scheduler) noteBriefer(from int, post *Update) {
	if post.Briefed {
		b.briefedBy = union(b.briefedBy, []int{from})
	} else if post.Intact {
		b.movedWith[from] = post.Among
	}
}

func (b *Scheduler) knowsEveryNo() bool {
	switch {
	case !b.intact && !b.sawChange: // It may have been in a majority of these very members.
		return b.servers != nil && isHalf(b.briefedBy, b.servers)
	case b.briefedBy != nil: // It lacks only what the earlier members held, and whoever counts has learned that.
		return true
	}
	told := append(slices.Collect(maps.Keys(b.movedWith)), b.self)
	for _, members := range b.movedWith {
		if !isHalf(told, members) {
			return false
		}
	}
	return b.among != nil && isHalf(told, b.among)
}

func (b *Scheduler) checkBriefing(now clock.Time, c Condition) {
	if b.briefed || b.gap != nil { // Alone, its vote would show at once a result that no witness has spanned.
		return
	}
	if b.neededSince = min(b.neededSince, now); !b.isNeeded(now, c) {
		b.neededSince = clock.Never
	}
	if !b.knowsEveryNo() {
		if now.Sub(b.neededSince) < settleFor {
			return
		}
		b.assumeANo()
	}
	b.briefed, b.intact, b.among = true, true, b.servers
	for _, e := range b.entries {
		if e.latest != nil {
			b.take(e, e.latest, b.self)
		}
	}
	b.postEverything()
}

// isNeeded reports whether the servers in reach would be a majority with this one, and ask nothing without it.
// With no questions they are silent, and there is nothing to learn.
func (b *Scheduler) isNeeded(now clock.Time, c Condition) bool {
	inReach := []int{b.self}
	for server, p := range b.inTouch(now) {
		if p.last.Asking || len(p.last.Askers) > 0 || p.last.More {
			return false
		}
		if slices.Equal(p.last.Servers, b.servers) {
			inReach = append(inReach, server)
		}
	}
	return c.Ready && (b.isMajority(inReach) || c.Sure && len(b.entries) == 0)
}

// assumeANo ends every run where the wait for this server began. Until then, earlier members may have agreed on a no, or on a hold.
func (b *Scheduler) assumeANo() {
	for _, e := range b.entries {
		if e.isDecision() {
			blank := b.blank(b.neededSince)
			blank.Uncleared = e.alarmsOn(e.latest)
			b.take(e, blank, b.self)
		}
	}
}

func (b *Scheduler) blank(at clock.Time) *result {
	return &result{Outcome{Start: b.start, Asked: int64(at)}, at, at}
}

// recall returns what to hold in place of the latest, given a result that is not certainly later, and that the earlier start may have held.
func (b *Scheduler) recall(e *entry, told *result) *result {
	latest := e.latest
	if latest.isAfter(told) {
		return latest.cutTo(told, b.unseenStop(), e.deadline())
	}
	both := b.blank(max(latest.askedBy, told.askedBy))
	both.Runs, both.Uncleared = maps.Clone(latest.Runs), union(e.alarmsOn(latest), e.alarmsOn(told))
	both.Off = latest.Off
	for group := range both.Runs {
		if _, yes := told.Runs[group]; !yes {
			delete(both.Runs, group)
		}
	}
	return both.cutTo(told, b.unseenStop(), e.deadline())
}
