package cluster

import (
	"cmp"
	"slices"

	"halden.example/bracket/internal/cluster/disk"
)

// Start identifies one start of a server. Its later starts compare higher, and the zero value is below all.
type Start struct {
	Ballot uint64
	Index  uint64 // of the entry that admitted its seat; zero for the group's founders
}

// Compare orders two starts of one server.
func (a Start) Compare(b Start) int {
	return cmp.Or(cmp.Compare(a.Ballot, b.Ballot), cmp.Compare(a.Index, b.Index))
}

// Seated is a server that has a seat.
type Seated struct {
	Server int
	// Votes says that the server counts towards majorities. It stays true across its restarts.
	Votes bool
	// Start is the server's latest. It is zero for one that missed the founding and has not been back.
	Start Start
}

// Applied is the cluster as of the last entry that the state machine has been given.
// Apart from Self, Newcomer, BeganEmpty and TimesAlone, it is the same on every server that has the same Ballot and Index. It is never changed in place.
type Applied struct {
	Cluster string // its identity. Ballots of two clusters cannot be compared
	Group   uint64 // drawn at its founding. Old disks can repeat a ballot or an epoch, but not this
	Ballot  uint64
	Index   uint64
	Renewal disk.Renewal
	// RolledBack is as in the history. It never falls.
	RolledBack uint64
	Servers    []Seated // in the order of their numbers
	// Self is this process's own start. It is zero unless Servers has it as this server's latest.
	Self Start
	// Newcomer says that no earlier start of this server has had a vote.
	Newcomer bool
	// BeganEmpty says that its disk had no log when this process started.
	BeganEmpty bool
	// TimesAlone counts the member lists, of those that it has applied, in which only this server had one.
	TimesAlone int
}

// Applied returns the zero value until this process has been admitted to a group.
func (m *Member) Applied() Applied { return m.applied }

// noteApplied publishes the seat's position once the state machine has got there.
func (m *Member) noteApplied(identity string) {
	s := m.seat
	applied := Applied{Cluster: identity, Group: s.group, Ballot: s.ballot, Index: s.applied, Renewal: s.renewal, Newcomer: s.newcomer, TimesAlone: s.timesAlone}
	applied.RolledBack, applied.BeganEmpty = s.history.RolledBack, m.epochAtStart == 0
	for _, server := range s.memberList.Servers() {
		p := s.memberList[server]
		if p.Latest() == 0 {
			continue
		}
		seated := Seated{Server: server, Votes: p.Voter != 0}
		if !p.Vacant {
			seated.Start = Start{s.ballot, p.Admitted}
		}
		if p.Latest() == s.id {
			applied.Self = seated.Start
		}
		applied.Servers = append(applied.Servers, seated)
	}
	applied.Servers = slices.Clip(applied.Servers)
	m.afterApplying(func() { m.applied = applied })
}

// outlivesLearner reports whether a server's voter is still running well after its learner was admitted.
// The learner then came from a late message of an earlier process, and must not stand as the latest start.
func (m *Member) outlivesLearner(p disk.Place) bool {
	l := m.lead
	if p.Learner == 0 || p.Voter == 0 || m.reachable(p.Learner) {
		return false
	}
	return p.Voter == m.seat.id || m.reachable(p.Voter) && l.followers[p.Voter].heardAt.Sub(max(l.since, l.changedAt)) > ElectionTimeout
}
