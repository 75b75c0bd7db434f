package cluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/model/clock"
)

// changes are a leader's changes to the member list, which go through the log one at a time.
type changes struct {
	applicants map[int]uint64 // seats that have asked to be learners, by server
	requests   []request
	changing   bool
	changedAt  clock.Time
	requested  func(error) // waits for the change that is in the log
}

// request is an operator's change. plan is called at its turn, with the member list of that moment.
type request struct {
	plan func(disk.MemberList) (disk.MemberList, []*raftpb.ConfChangeSingle, error)
	done func(error)
	// early, if set, puts its turn off for as long as it reports true.
	early func() bool
	// note, if set, is told how server is listed at its turn.
	note   Note
	server int
}

// Note returns a proposal to be committed in the same entry as a change of one server, or nil.
// It is given that server's address before the change, if that is known, and must not block.
type Note func(server int, address string, listed bool) []byte

// A removal waits up to commitWait for a majority to store an entry.
// The servers that would be left then have diskWait, and twice what that took, to show that their disks work too.
const commitWait, diskWait = time.Minute, 3 * time.Second

// AddServer lists a server, or changes its address. It gets a vote once it has caught up.
func (m *Member) AddServer(server int, address string, done func(error)) {
	m.AddServerNoted(server, address, nil, done)
}

// AddServerNoted is AddServer with a note.
func (m *Member) AddServerNoted(server int, address string, note Note, done func(error)) {
	m.request(request{done: done, note: note, server: server, plan: func(r disk.MemberList) (disk.MemberList, []*raftpb.ConfChangeSingle, error) {
		p := r[server]
		p.Address = address
		r = r.With(server, p)
		return r, nil, checkServer(server, len(r))
	}})
}

// RemoveServer takes a server off the member list. Asked to remove itself, the leader passes leadership
// on and returns ErrNotLeader.
func (m *Member) RemoveServer(server int, done func(error)) { m.RemoveServerNoted(server, nil, done) }

// RemoveServerNoted is RemoveServer with a note.
func (m *Member) RemoveServerNoted(server int, note Note, done func(error)) {
	// A server whose disk hangs still answers heartbeats, so each must also store a fresh entry.
	fresh, began, deadline := uint64(math.MaxUint64), m.now, m.now.Add(commitWait)
	m.Propose(nil, false, func(err error) {
		if err == nil && m.seat != nil {
			fresh, deadline = m.seat.applied, m.now.Add(diskWait+2*m.now.Sub(began))
		}
	})
	// working returns the others that are heard and have stored that entry, if they would be a majority.
	working := func(index uint64) []int {
		r, stored := m.seat.memberList, m.storedByServer()
		left := slices.DeleteFunc(r.Voters(), func(other int) bool { return other == server })
		sound := slices.DeleteFunc(slices.Clone(left), func(other int) bool { return !m.reachable(r[other].Voter) || stored[other] < index })
		if !isMajority(len(sound), len(left)) {
			return nil
		}
		return sound
	}
	early := func() bool { return m.now < deadline && working(0) != nil && working(fresh) == nil }
	m.request(request{done: done, early: early, note: note, server: server, plan: func(r disk.MemberList) (disk.MemberList, []*raftpb.ConfChangeSingle, error) {
		p, listed := r[server]
		if !listed {
			return nil, nil, fmt.Errorf("server %d is %w", server, ErrNotListed)
		}
		r = maps.Clone(r)
		delete(r, server)
		sound := working(fresh)
		if sound == nil {
			return nil, nil, errors.New("the servers that would be left have no working majority")
		}
		if server == m.config.Self {
			m.seat.node.TransferLeader(r[sound[m.random.IntN(len(sound))]].Voter)
			return nil, nil, fmt.Errorf("server %d is passing leadership on so that it can be removed: %w", server, ErrNotLeader)
		}
		return r, removals(p.Voter, p.Learner), nil
	}})
}

// transferring reports whether a successor has been chosen. Raft drops proposals meanwhile.
func (m *Member) transferring() bool { return m.seat.node.BasicStatus().LeadTransferee != raft.None }

func isMajority(some, all int) bool { return 2*some > all }

func (m *Member) request(r request) {
	if m.leading() {
		m.lead.requests = append(m.lead.requests, r)
	} else {
		m.finish(r.done, ErrNotLeader)
	}
}

func (m *Member) changeMemberList() {
	s, l := m.seat, m.lead
	if l.changing || !s.unsettled() && len(l.applicants)+len(l.requests) == 0 && !m.anySoundCopy() || m.transferring() {
		return
	}
	if s.joint() {
		m.proposeChange(&raftpb.ConfChangeV2{})
		return
	}
	if m.seatLearner() || len(l.requests) == 0 {
		return
	}
	next := l.requests[0]
	if next.early != nil && next.early() {
		return
	}
	l.requests = l.requests[1:]
	r, steps, err := next.plan(s.memberList)
	if err != nil {
		m.finish(next.done, err)
		return
	}
	var note []byte
	if p, listed := s.memberList[next.server]; next.note != nil {
		// The leader's own flags may have the new address already, and then say nothing of the old one.
		if given := m.config.Servers[next.server]; listed && given != r[next.server].Address {
			p.Address = cmp.Or(p.Address, given)
		}
		note = next.note(next.server, p.Address, listed)
	}
	l.requested = next.done
	m.proposeMemberList(r, steps, note)
}

func (s *seat) joint() bool { return len(s.conf.GetVotersOutgoing()) > 0 }

func (s *seat) unsettled() bool { return s.joint() || len(s.conf.GetLearners()) > 0 }

// seatLearner admits one applicant, or promotes or drops one learner, and reports whether it did.
func (m *Member) seatLearner() bool {
	s, progress := m.seat, m.seat.node.Status().Progress
	for _, server := range s.memberList.Servers() {
		p, applicant := s.memberList[server], m.lead.applicants[server]
		delete(m.lead.applicants, server)
		var steps []*raftpb.ConfChangeSingle
		switch {
		case applicant != 0 && applicant != p.Voter && applicant != p.Learner:
			steps = append(removals(p.Learner), changeOf(raftpb.ConfChangeAddLearnerNode, applicant))
			p.Learner = applicant
		case p.Learner != 0 && progress[p.Learner].Match >= s.log.changed:
			steps = append(removals(p.Voter), changeOf(raftpb.ConfChangeAddNode, p.Learner))
			p.Voter, p.Learner, p.Holds = p.Learner, 0, s.log.changed
		case m.hasSoundCopy(server) && progress[p.Voter].Match >= s.log.changed:
			p.Holds = max(p.Holds, s.log.changed)
		case m.outlivesLearner(p):
			steps, p.Learner = removals(p.Learner), 0
		default:
			continue
		}
		m.proposeMemberList(s.memberList.With(server, p), steps, nil)
		return true
	}
	return false
}

func changeOf(kind raftpb.ConfChangeType, id uint64) *raftpb.ConfChangeSingle {
	return &raftpb.ConfChangeSingle{Type: kind.Enum(), NodeId: new(id)}
}

func removals(ids ...uint64) (steps []*raftpb.ConfChangeSingle) {
	for _, id := range ids {
		if id != 0 {
			steps = append(steps, changeOf(raftpb.ConfChangeRemoveNode, id))
		}
	}
	return steps
}

func (m *Member) proposeMemberList(r disk.MemberList, steps []*raftpb.ConfChangeSingle, note []byte) {
	change := &raftpb.ConfChangeV2{Changes: steps, Context: must(json.Marshal(r))}
	disk.AttachNote(change, note)
	switch {
	case len(steps) == 0: // Raft reads a change with no steps as the end of a joint configuration.
		change.Changes = append(change.Changes, changeOf(raftpb.ConfChangeUpdateNode, m.seat.id))
	case len(steps) > 1:
		change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	}
	m.proposeChange(change)
}

func (m *Member) proposeChange(change *raftpb.ConfChangeV2) {
	m.lead.changing = true
	check(m.seat.node.ProposeConfChange(change))
}

func (m *Member) applyChange(entry *raftpb.Entry) {
	s := m.seat
	change, r := disk.DecodeChange(entry)
	if r == nil {
		r = s.memberList
	}
	grown := len(r.Voters()) > len(s.memberList.Voters())
	m.setMemberList(r.Admit(s.memberList, entry.GetIndex()), s.node.ApplyConfChange(change))
	s.log.changed = entry.GetIndex()
	if l := m.lead; l != nil {
		if l.requested != nil || grown { // It is safe once a majority of the new member list has it, which the mark shows.
			l.short = append(l.short, &proposal{kind: disk.EntryMark, done: l.requested})
			m.Propose(nil, true, func(error) {}) // Nobody waits for it to be confirmed, but the history must say when it is.
		}
		l.changing, l.changedAt, l.requested = false, m.now, nil
		maps.DeleteFunc(l.followers, func(id uint64, _ *follower) bool {
			return id != r[serverOf(id)].Voter && id != r[serverOf(id)].Learner
		})
	}
	if _, listed := r[m.config.Self]; !listed {
		m.noteApplied(m.stored.Identity())
		m.leaveSeat()
		m.unlisted = true
		m.bar(disk.Removed)
	}
}

func (m *Member) setMemberList(r disk.MemberList, conf *raftpb.ConfState) {
	s := m.seat
	s.memberList, s.conf = r, conf
	clear(m.met)
	s.newcomer = s.newcomer || r[m.config.Self].Learner == s.id && r[m.config.Self].Voter == 0
	if slices.Equal(r.Voters(), []int{m.config.Self}) {
		s.timesAlone++
	}
	if !s.promoted && !s.joint() && r[m.config.Self].Voter == s.id {
		s.promoted = true
		m.afterApplying(func() { s.caughtUp, m.outranked = true, m.outranked && m.seat != s })
	}
}

func (m *Member) abandonChanges(l *leadership) {
	m.finish(l.requested, ErrUnknownOutcome)
	for _, r := range l.requests {
		m.finish(r.done, ErrNotLeader)
	}
}

func checkServer(server, servers int) error {
	if server < 1 || server > MaxServerNumber {
		return fmt.Errorf("server number %d is not between 1 and %d", server, MaxServerNumber)
	}
	if servers > MaxServers {
		return fmt.Errorf("a cluster has at most %d servers, not %d", MaxServers, servers)
	}
	return nil
}

// loggedMemberList returns the member list at the end of the log, committed or not. It passes over this
// server's own removal: if no other log has that entry, this one must still be able to lead.
func (m *Member) loggedMemberList() disk.MemberList {
	if m.stored.Snapshot == nil {
		first := disk.MemberList{}
		for server := range m.config.Servers {
			first[server] = disk.Place{Voter: uint64(server)}
		}
		return first
	}
	return m.stored.LastMemberList(func(r disk.MemberList) bool { _, listed := r[m.config.Self]; return listed })
}
