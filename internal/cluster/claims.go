package cluster

import (
	"time"

	"halden.example/bracket/internal/cluster/lineage"
)

const (
	// Each unproven claim is passed by 1024 times as much as the last, so the fourth takes half of all the epochs, and is the last.
	firstLead, leadShift, maxClaims, highestClaim = 1 << 15, 10, 4, EpochLimit / 2
	// witnessWait is how long the field has to show a witness for a claim, while another cluster is giving them out.
	witnessWait = 5 * time.Second
)

// claims is what a seat knows of the generations that the field has seen outside its group.
type claims struct {
	// elsewhere is the highest that a witness has shown, here or to a follower.
	elsewhere milestone
	// unproven counts the group's steps above one that no witness showed.
	unproven int
}

// passClaim takes a step above an epoch that the field tells of. The field may lie, so it gets few steps without a witness.
// Epochs keep to the wall clock where they can, since that is all that a founding on empty disks has.
func (m *Member) passClaim(claim uint64) {
	s := m.seat
	if proven := s.elsewhere.index + epochGap; claim < proven {
		m.skipTo(proven)
		return
	}
	next := m.unixMs() + 1
	if claim >= next || s.unproven >= maxClaims-1 {
		// Two clusters that share a station would take turns to multiply each other's steps.
		rivalled := s.elsewhere.index > s.ballot/lineage.BallotsPerMs && m.now.Sub(s.elsewhere.at) < witnessWait
		if rivalled || claim >= highestClaim {
			return
		}
		next = min(max(claim, m.lead.term+firstLead<<(leadShift*min(s.unproven, maxClaims-1))), highestClaim)
	}
	s.unproven++
	m.broadcast(s.fieldNews())
	m.skipTo(next)
}

func (s *seat) fieldNews() []byte {
	return encode(kindFieldNews, &fieldNews{Group: s.group, Witnessed: s.elsewhere.index, Unproven: s.unproven})
}

func (m *Member) onFieldNews(_ int, msg fieldNews) {
	if s := m.seat; s != nil && s.group == msg.Group && msg.Witnessed <= lineage.MaxWitnessed {
		s.unproven = max(s.unproven, msg.Unproven)
		m.noteElsewhere(msg.Witnessed)
	}
}

func (m *Member) noteElsewhere(epoch uint64) {
	if s := m.seat; epoch > s.elsewhere.index {
		s.elsewhere = milestone{epoch, m.now}
	}
}
