package cluster

import (
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/model/clock"
)

// A snapshot travels in parts, of which a few are on their way at once, so the link's speed has no limit.
// A stall may mean a loss or only a slow link. The leader then sends an empty part, which arrives after all that has not been lost,
// and goes on from where the receipt for that one says.

const (
	askAfterStall    = time.Second
	abandonAfterAsks = 30
	// maxSnapshot is far above any state that the limits on changes allow.
	maxSnapshot = 4 * MaxProposal
)

// transfer is a snapshot on its way to one follower.
type transfer struct {
	id             uint64
	offer, encoded []byte
	sent, received int
	round          int // of asking after a stall
	asks           int // in this round; zero once it is answered
	stallsAt       clock.Time
}

// arrival is the start of a snapshot, at its follower.
type arrival struct {
	transfer uint64
	bytes    int
	encoded  []byte // nil again once it is whole
}

func (m *Member) sendSnapshot(offer *raftpb.Message) {
	t := &transfer{id: m.random.Uint64(), offer: must(proto.Marshal(offer)), encoded: m.stored.Snapshot.Encoded}
	m.lead.follower(offer.GetTo()).transfer = t
	m.sendParts(offer.GetTo(), t)
}

func (m *Member) sendingSnapshot() bool {
	return m.lead != nil && slices.ContainsFunc(slices.Collect(maps.Values(m.lead.followers)), func(f *follower) bool { return f.transfer != nil })
}

func (m *Member) sendParts(to uint64, t *transfer) {
	t.stallsAt = m.now.Add(askAfterStall)
	for t.sent < min(len(t.encoded), t.received+partsInFlight*disk.PartBytes) {
		m.sendPart(to, t, min(disk.PartBytes, len(t.encoded)-t.sent))
	}
}

func (m *Member) sendPart(to uint64, t *transfer, bytes int) {
	part := snapshotPart{Seat: to, Transfer: t.id, Round: t.round, Offer: t.offer, Size: len(t.encoded), Offset: t.sent, Data: t.encoded[t.sent:][:bytes]}
	t.sent += bytes
	m.config.Network.Send(serverOf(to), encode(kindPart, &part), true)
}

func (m *Member) watchTransfers() {
	for _, id := range slices.Sorted(maps.Keys(m.lead.followers)) {
		f := m.lead.followers[id]
		switch t := f.transfer; {
		case t == nil || m.now < t.stallsAt:
		case t.asks >= abandonAfterAsks || m.seat.node.Status().Progress[id].State != tracker.StateSnapshot:
			f.transfer = nil
			m.seat.node.ReportSnapshot(id, raft.SnapshotFailure) // Raft ignores this if the snapshot did arrive.
		default:
			if t.asks == 0 {
				t.round++
			}
			t.asks, t.stallsAt = t.asks+1, m.now.Add(askAfterStall)
			m.sendPart(id, t, 0)
		}
	}
}

func (m *Member) onReceipt(_ int, msg receipt) {
	if m.lead == nil {
		return
	}
	f := m.lead.followers[msg.Seat]
	if f == nil || f.transfer == nil || f.transfer.id != msg.Transfer || msg.Bytes < 0 {
		return
	}
	switch t := f.transfer; {
	case msg.Bytes >= len(t.encoded):
		f.transfer = nil
		m.seat.node.ReportSnapshot(msg.Seat, raft.SnapshotFinish)
	case t.asks > 0 && msg.Round == t.round:
		t.asks, t.sent, t.received = 0, msg.Bytes, msg.Bytes
		m.sendParts(msg.Seat, t)
	case msg.Bytes <= t.received:
	case t.asks > 0: // The link is slow, and the empty part is still behind these.
		t.asks, t.received = 1, msg.Bytes
	default:
		t.sent, t.received = max(t.sent, msg.Bytes), msg.Bytes
		m.sendParts(msg.Seat, t)
	}
}

func (m *Member) onPart(from int, part snapshotPart) {
	s := m.seat
	if s == nil || part.Seat != s.id || part.Size < 0 || part.Size > maxSnapshot {
		return
	}
	a := &s.arriving
	if part.Transfer != a.transfer {
		*a = arrival{transfer: part.Transfer, encoded: make([]byte, 0, part.Size)}
	}
	if a.encoded != nil && part.Offset == a.bytes {
		a.encoded, a.bytes = append(a.encoded, part.Data...), a.bytes+len(part.Data)
	}
	m.config.Network.Send(from, encode(kindReceipt, &receipt{s.id, a.transfer, part.Round, a.bytes}), false)
	if a.encoded == nil || a.bytes < part.Size {
		return
	}
	whole, err := disk.DecodeSnapshot(a.encoded)
	if a.encoded = nil; err == nil && whole.Group == s.group {
		s.arrived = whole
		m.onRaft(from, part.Offer)
		s.arrived = nil
	}
}

// acceptSnapshot gives Raft the offer of the snapshot that has just arrived.
func (m *Member) acceptSnapshot(offer *raftpb.Message) {
	s := m.seat
	if s.arrived == nil || s.arrived.Index != offer.GetSnapshot().GetMetadata().GetIndex() {
		return
	}
	m.advance() // Entries committed before it must be applied before it.
	if m.seat == s {
		s.step(offer)
		m.advance()
	}
}
