package cluster

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"halden.example/bracket/internal/cluster/lineage"
	"halden.example/bracket/internal/model/clock"
)

// Disks that were put back are in the state that they had on the day of the copy, so they cannot tell that they are old.
// Field processes therefore keep a Witness of the last committed change, and show it to every server. A log that a witness
// contradicts founds nothing, and its group stops. Every later group on sound disks has a committed change, so those never stop.

// maxWitnesses keeps the list short enough to go in every seek.
const maxWitnesses = 8

// witnessed is what a server has learned from the field since it started, itself or through the other servers' seeks.
type witnessed struct {
	witnesses []lineage.Witness // the latest of each epoch
	heedAt    clock.Time
	// forsaken is the last group that it left because of one.
	forsaken uint64
	// fieldKeepsNone says that a process which keeps no witness has been heard, so none is worth waiting for.
	fieldKeepsNone bool
	// rolledBack is the highest history.RolledBack that an operator has asked for. rollback is this server's own request.
	rolledBack        uint64
	rollback          *rollback
	chosen            uint64 // as in lineage.Summary
	rolledBackAtStart uint64
	epochAtStart      uint64
}

type rollback struct {
	begun bool
	// leftOver says that it was asked for before this server started.
	leftOver bool
	done     func(error)
}

// Witness is what the field should remember. It is zero until the seat has seen its group commit. A group's first snapshot may hold changes that only its founder's disk has.
func (m *Member) Witness() (w lineage.Witness) {
	if s := m.seat; m.Ready() && s.sawCommit {
		h := &s.history
		w = lineage.Witness{
			Cluster: m.stored.Identity(), Epoch: s.renewal.Epoch, Last: h.Last(), Confirmed: h.Confirmed, Group: s.group,
			RolledBack: h.RolledBack, SavedBy: h.SavedBy, Full: true,
		}
		if n := len(h.Supersedes); n > 0 {
			w.Supersedes, w.Earlier = h.Supersedes[n-1], strings.Join(h.Supersedes[:n-1], " ")
		}
	}
	return w
}

// HearWitness takes one that a server of this site has made.
func (m *Member) HearWitness(w lineage.Witness) {
	if w.Cluster == m.stored.Identity() { // A log that went on without knowing of a rollback would seem to be what that gave up.
		m.voidWitnessesBelow(w.RolledBack)
	}
	i := slices.IndexFunc(m.witnesses, func(held lineage.Witness) bool {
		return held.Cluster == w.Cluster && held.Group == w.Group && held.Epoch == w.Epoch
	})
	switch {
	case i < 0:
		m.witnesses = append(m.witnesses, w)
	case w.Serial() > m.witnesses[i].Serial():
		m.witnesses[i] = w
	default:
		return
	}
	if len(m.witnesses) > maxWitnesses {
		slices.SortFunc(m.witnesses, func(a, b lineage.Witness) int { return cmp.Compare(a.Epoch, b.Epoch) })
		own := m.ownSummary()
		oldest := max(0, slices.IndexFunc(m.witnesses, func(w lineage.Witness) bool { return !w.Contradicts(own, m.rolledBack) }))
		m.witnesses = slices.Delete(m.witnesses, oldest, oldest+1)
	}
	m.summary, m.heedAt = nil, m.now
}

// HearNoWitness says that a field process which keeps none has connected.
func (m *Member) HearNoWitness() { m.fieldKeepsNone = true }

func (m *Member) hearWitnessed(msg *lineage.Seek) {
	m.voidWitnessesBelow(msg.RolledBack)
	for _, w := range msg.Witnesses {
		if !w.IsWarning() {
			m.HearWitness(w)
		}
	}
	if s := m.seat; s != nil && s.applied > 0 && msg.Forsaken == s.group {
		if m.forgetRehearsals(m.seat.group, m.ownSummary()); m.ownSummary().Behind {
			m.forsake()
		}
	}
}

func (m *Member) skipped() (skipped lineage.Skipped) {
	if s := m.seat; m.Ready() {
		skipped.Cluster, skipped.Group = m.stored.Identity(), s.group
		if s.history.FoundedAbove != 0 {
			skipped.Epochs = lineage.Range{Above: max(m.epochAtStart, s.history.FoundedAbove), Below: s.renewal.Epoch}
		}
	}
	return skipped
}

func (m *Member) contradicted(disk *lineage.Summary) bool {
	return slices.ContainsFunc(m.witnesses, func(w lineage.Witness) bool { return w.Contradicts(disk, m.rolledBack) })
}

// heedWitnesses leaves a group that a witness contradicts, or whose log has yet to record a rollback. Any other group must pass their epochs.
func (m *Member) heedWitnesses() {
	if m.now < m.heedAt {
		return
	}
	m.heedAt = m.now.Add(heartbeatInterval)
	m.runRollback()
	s := m.seat
	switch {
	case s == nil || len(m.witnesses) == 0 && m.rolledBack == 0:
	case s.applied == 0:
		if m.founding != nil && m.ownSummary().Behind {
			m.leaveSeat()
		}
	case m.groupIsContradicted():
		m.forsake()
	case s.history.RolledBack < m.rolledBack:
		m.leaveSeat()
	case m.leading():
		m.pass(m.witnessedElsewhere())
	case m.lead == nil && m.hasLeader() && s.elsewhere.index >= s.renewal.Epoch:
		m.config.Network.Send(serverOf(s.leader), s.fieldNews(), false)
	}
}

func (m *Member) forgetRehearsals(running uint64, log *lineage.Summary) {
	rehearsed := func(w lineage.Witness) bool {
		return w.IsOfRehearsal(running) || log.Group == running && w.WasSavedByFirstGroup(log)
	}
	if kept := slices.DeleteFunc(m.witnesses, rehearsed); len(kept) < len(m.witnesses) {
		m.witnesses, m.summary = kept, nil
	}
}

func (m *Member) groupIsContradicted() bool {
	m.noteElsewhere(m.witnessedElsewhere())
	m.forgetRehearsals(m.seat.group, m.ownSummary())
	own := m.ownSummary()
	return slices.ContainsFunc(m.witnesses, func(w lineage.Witness) bool {
		// A change of its own group may be on its way. The leader lacks one only if its machine was put back with its memory.
		mayArrive := w.Last.Group == m.seat.group && (m.lead == nil || w.Last.Term > m.lead.term)
		return !mayArrive && w.Contradicts(own, m.rolledBack)
	})
}

func (m *Member) forsake() {
	m.forsaken = m.seat.group
	m.standAside()
}

// foundingWait is how long a majority waits for the other servers. Only a station can then say that its disks are old.
func (m *Member) foundingWait() time.Duration {
	if m.fieldKeepsNone || slices.ContainsFunc(m.witnesses, func(w lineage.Witness) bool { return w.Cluster == m.stored.Identity() }) {
		return waitForMissing
	}
	return waitForMissing + m.config.WaitForWitness
}

// AcceptRollback voids every witness so far, by founding a group whose log says so. It calls done once that is committed.
func (m *Member) AcceptRollback(done func(error)) {
	m.rollback = &rollback{done: done, leftOver: m.now < m.listenUntil}
}

func (m *Member) runRollback() {
	switch r := m.rollback; {
	case r == nil || m.now < m.listenUntil:
	case !r.begun && r.leftOver && m.heard.First(m.leadsAfterARollback) != 0: // Another server's has done what was asked.
		r.begun = true
	case !r.begun:
		// The wall clock is a floor, for a rollback that these disks have forgotten and no station has yet told of.
		r.begun = true
		m.voidWitnessesBelow(max(m.unixMs(), m.stored.Stamp().Term+1, m.rolledBack+1))
		for _, w := range m.witnesses {
			m.voidWitnessesBelow(w.Epoch + 1)
		}
		m.chosen = m.rolledBack
	case m.Witness() != lineage.Witness{} && m.seat.history.RolledBack >= m.rolledBack:
		m.rollback = nil
		m.finish(r.done, nil)
	}
}

func (m *Member) leadsAfterARollback(w *lineage.Word) bool {
	return w.Leads && m.hasLeader() && w.Disk.Group == m.seat.group && w.Disk.History.RolledBack > m.rolledBackAtStart
}

func (m *Member) voidWitnessesBelow(epoch uint64) {
	if epoch > m.rolledBack {
		m.rolledBack, m.summary, m.heedAt = epoch, nil, m.now
	}
}
