package cluster

import (
	"io"
	"log"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/cluster/lineage"
	"halden.example/bracket/internal/model/clock"
)

// seat is one Raft identity in one group. It starts with an empty log, and once left is never
// taken again. The disk keeps the log of the seat before until this one's first snapshot replaces it.
type seat struct {
	id, group, ballot uint64
	round             int // the last round of the group's invitation that was heard
	// invitedAt is when it accepted that, and promiseTook how long its disk then needed.
	invitedAt   clock.Time
	promiseTook time.Duration

	node *raft.RawNode
	log  *raftLog
	acks []heldAck
	// acknowledged is the highest index that it has told a leader is on its disk.
	acknowledged uint64
	// heardCommit is the highest that a leader has committed, and toldDisk the highest that the disk has been told of.
	heardCommit, toldDisk uint64

	term, leader uint64
	resigned     uint64
	campaignAt   clock.Time

	memberList disk.MemberList
	renewal    disk.Renewal
	history    lineage.History
	marked     lineage.Position // the last change of servers that it has applied
	conf       *raftpb.ConfState
	applied    uint64
	parts      disk.Assembly
	sawCommit  bool      // it has applied more than its group was founded on
	newcomer   bool      // its server had no vote before it
	timesAlone int       // counts the member lists in which only its server had one
	promoted   bool      // it holds its server's vote
	caughtUp   bool      // and the state machine has got that far
	owed       milestone // what the leader had committed, and it has yet to apply

	snapshots
	claims
}

// heldAck is an acknowledgement of entries, waiting for them to reach the disk.
type heldAck struct {
	msg   *raftpb.Message
	write uint64
}

var silent = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// drawSeat returns a seat that has never been used, barring a chance of one in 2^55.
func (m *Member) drawSeat(server int) uint64 {
	return m.random.Uint64()>>1&^MaxServerNumber | uint64(server)
}

func (m *Member) takeSeat(group, ballot uint64) {
	m.leaveSeat()
	m.seat = &seat{
		id: m.drawSeat(m.config.Self), group: group, ballot: ballot,
		log: &raftLog{MemoryStorage: raft.NewMemoryStorage()},
	}
	m.seat.startRaft()
	m.freeAt, m.seekAt, m.unlisted = m.now.Add(patience), m.now, false
}

func (m *Member) leaveSeat() {
	m.stopLeading()
	m.seat, m.founding = nil, nil
	m.announce()
}

func (s *seat) startRaft() {
	s.node = must(raft.NewRawNode(&raft.Config{
		ID:                        s.id,
		HeartbeatTick:             1,
		ElectionTick:              int(ElectionTimeout / heartbeatInterval),
		Storage:                   s.log,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             disk.PartBytes,
		MaxInflightMsgs:           2048,
		MaxInflightBytes:          2 * partsInFlight * disk.PartBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		Logger:                    silent,
	}))
}

// step gives Raft a message. Its only errors are about senders that have left the group.
func (s *seat) step(msg *raftpb.Message) { _ = s.node.Step(msg) }

func (m *Member) onRaft(from int, body []byte) {
	s, msg := m.seat, &raftpb.Message{}
	if s == nil || proto.Unmarshal(body, msg) != nil || msg.GetTo() != s.id || serverOf(msg.GetFrom()) != from {
		return
	}
	switch kind, said := msg.GetType(), m.lastSeek(from); {
	case isLeaders(kind) && said.Seat == msg.GetFrom() && said.Resigned == msg.GetTerm():
		return // Its resignation overtook this.
	case kind == raftpb.MsgSnap:
		m.acceptSnapshot(msg)
	default:
		s.step(msg)
	}
	m.observeRaft()
	if m.lead != nil && (msg.GetType() == raftpb.MsgHeartbeatResp || msg.GetType() == raftpb.MsgAppResp) {
		m.lead.follower(msg.GetFrom()).heardAt = m.now
	} else if m.seat == s && msg.GetFrom() == s.leader {
		m.touchLeader()
		if msg.GetType() == raftpb.MsgHeartbeat {
			m.hearCommit(msg.GetIndex())
		}
	}
}

// advance carries out all the work that Raft has ready.
func (m *Member) advance() {
	s := m.seat
	for m.seat == s && s.node.HasReady() {
		m.observeRaft()
		for _, msg := range s.node.Ready().Messages {
			switch {
			case m.seat != s: // It has applied its own removal.
			case msg.GetTo() == raft.LocalAppendThread:
				m.appendToLog(msg)
			case msg.GetTo() == raft.LocalApplyThread:
				m.applyEntries(msg.GetEntries())
				s.step(msg.GetResponses()[0])
			default:
				m.deliver(msg)
			}
		}
	}
	if m.seat == s {
		m.compact()
	}
}

// appendToLog holds back only the acknowledgements of entries. Votes and all else go at once, since
// a seat cannot crash and forget them. So a slow disk slows commits and nothing more.
func (m *Member) appendToLog(msg *raftpb.Message) {
	s, w := m.seat, disk.Write{Entries: msg.GetEntries()}
	if msg.GetSnapshot() != nil {
		w.Snapshot, w.KeepOld = s.arrived, m.stored.DivergesFrom(s.arrived)
		m.install(w.Snapshot, msg.GetSnapshot().GetMetadata().GetConfState())
	}
	if w.Snapshot != nil || len(w.Entries) > 0 {
		check(s.log.Append(w.Entries))
		m.write(w)
	}
	for _, response := range msg.GetResponses() {
		if response.GetType() == raftpb.MsgAppResp && !response.GetReject() {
			s.hold(heldAck{response, m.written})
		} else {
			m.deliver(response)
		}
	}
	m.releaseAcks()
}

func (s *seat) hold(ack heldAck) {
	if n := len(s.acks); n > 0 {
		last := s.acks[n-1]
		if last.write == ack.write && last.msg.GetTo() == ack.msg.GetTo() &&
			last.msg.GetTerm() == ack.msg.GetTerm() && last.msg.GetIndex() >= ack.msg.GetIndex() {
			return
		}
	}
	s.acks = append(s.acks, ack)
}

func (m *Member) releaseAcks() {
	s, durable := m.seat, m.config.Disk.Durable()
	for len(s.acks) > 0 && s.acks[0].write <= durable {
		s.acknowledged = max(s.acknowledged, s.acks[0].msg.GetIndex())
		m.deliver(s.acks[0].msg)
		s.acks = s.acks[1:]
	}
}

func (m *Member) deliver(msg *raftpb.Message) {
	to, kind := msg.GetTo(), msg.GetType()
	switch {
	case to == m.seat.id:
		m.seat.step(msg)
		return
	case isLeaders(kind) && m.lead == nil:
		return
	case kind == raftpb.MsgSnap:
		m.sendSnapshot(msg)
		return
	case kind == raftpb.MsgHeartbeat:
		msg.Index = new(m.seat.applied) // Raft leaves this field of a heartbeat unused.
	}
	m.config.Network.Send(serverOf(to), encodeRaft(m.raftKind(), msg), kind == raftpb.MsgApp)
}

// isLeaders reports whether a message of this kind makes its receiver follow its sender.
func isLeaders(kind raftpb.MessageType) bool {
	return kind == raftpb.MsgApp || kind == raftpb.MsgSnap || kind == raftpb.MsgHeartbeat
}

// serverOf returns the server that holds a seat: its number is the seat's low byte.
func serverOf(seat uint64) int { return int(seat & MaxServerNumber) }
