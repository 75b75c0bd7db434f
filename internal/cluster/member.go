package cluster

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"time"

	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/model/clock"
)

// Config is what a Member is made of.
type Config struct {
	Self    int
	Servers map[int]string // the first servers and their addresses, Self among them
	Seed    uint64         // must differ at every start, because seats are drawn from it
	Disk    disk.Disk
	Network Network
	Events  Events
	State   StateMachine
	// Restate, if set, may rewrite or drop asides. It is called like State, once that has every earlier aside and turn.
	Restate func(asides [][]byte) [][]byte
	// ListenFirst is how long a starting server listens for a cluster that its disk does not know of, before it founds one.
	ListenFirst time.Duration
	// WaitForWitness is how much longer a founding with servers missing waits, while no field process has been heard.
	WaitForWitness time.Duration
	// NeedsPermit keeps an empty disk from founding a cluster until PermitFounding. It may still join one that another founds.
	NeedsPermit bool
	// UnixMs, if set, reads the wall clock. That puts a floor under ballots and epochs, for when disks have forgotten some.
	UnixMs func() int64
	// CompactBytes is the least growth of the log between snapshots. Zero means 8 MiB.
	CompactBytes int
}

// Member is one server's part in the cluster. It is deterministic, and not safe for concurrent use.
// Its callbacks may call Propose.
type Member struct {
	config Config
	random *rand.Rand
	now    clock.Time // the time this member has been awake
	caller clock.Time // the caller's clock at its last call
	err    error

	stored  disk.Stored // the disk as it will be once all writes are durable
	written uint64
	// background runs job after all earlier jobs, and later has Tick call then.
	background func(job, then func())
	due        []func()

	seat *seat       // nil until there is a group to join
	lead *leadership // nil unless the seat leads
	search
	witnessed
	applied Applied

	announced int // the leader last named to Events
}

// NewMember starts a member from what its disk holds.
func NewMember(now clock.Time, c Config) (*Member, error) {
	if _, ok := c.Servers[c.Self]; !ok {
		return nil, fmt.Errorf("server %d is not in its own list of servers", c.Self)
	}
	for server := range c.Servers {
		if err := checkServer(server, len(c.Servers)); err != nil {
			return nil, err
		}
	}
	c.Servers = maps.Clone(c.Servers)
	c.CompactBytes = cmp.Or(c.CompactBytes, 8<<20)
	m := &Member{config: c, random: rand.New(rand.NewPCG(c.Seed, uint64(c.Self))), caller: now, stored: c.Disk.Load()}
	m.met, m.gatheredAt, m.listenUntil = map[int]string{}, clock.Never, clock.Time(c.ListenFirst)
	m.mayFoundAnew, m.rolledBackAtStart = !c.NeedsPermit, m.stored.History().RolledBack
	m.epochAtStart = max(m.stored.Stamp().Term, m.stored.ReachedTerm)
	m.background = func(job, then func()) {
		job()
		m.later(then)
	}
	return m, nil
}

// Tick runs the timers and flushes all output. Call it after each batch of inputs, after the disk
// has made progress, and at least every 5 ms.
func (m *Member) Tick(now clock.Time) {
	m.setClock(now)
	for again := m.err == nil; again; again = len(m.due) > 0 {
		due := m.due
		m.due = nil
		for _, f := range due {
			f()
		}
		if m.seat != nil {
			m.releaseAcks()
			m.watchLeader()
			m.runLeadership()
			m.advance()
		}
		if m.seat != nil {
			m.tellDiskOfCommits()
			m.leaveIfStalled()
		}
		m.heedWitnesses()
		m.runSearch()
	}
}

// Receive takes a message from another server, and keeps it. Malformed messages are dropped.
func (m *Member) Receive(now clock.Time, from int, msg []byte) {
	m.setClock(now)
	if len(msg) == 0 || from == m.config.Self || m.err != nil {
		return
	}
	switch body := msg[1:]; messageKind(msg[0]) {
	case kindRaft, kindRaftFromFullDisk:
		m.noteRoom(from, messageKind(msg[0]))
		m.onRaft(from, body)
	case kindPart:
		handle(from, body, m.onPart)
	case kindReceipt:
		handle(from, body, m.onReceipt)
	case kindSeek:
		handle(from, body, m.onSeek)
	case kindWelcome:
		handle(from, body, m.onWelcome)
	case kindInvite:
		handle(from, body, m.onInvite)
	case kindFieldNews:
		handle(from, body, m.onFieldNews)
	}
}

// Err returns why the member has stopped for good, or nil.
func (m *Member) Err() error { return m.err }

// setClock counts one heartbeat of a pause. The silence that a process slept through says nothing about its peers.
func (m *Member) setClock(now clock.Time) {
	m.now = m.now.Add(min(now.Sub(m.caller), heartbeatInterval))
	m.caller = now
}

// unixMs is never negative, and leaves half of the epochs whatever the clock says.
func (m *Member) unixMs() uint64 {
	if m.config.UnixMs == nil {
		return 0
	}
	return uint64(min(max(m.config.UnixMs(), 0), EpochLimit/2))
}

// later has Tick call f, so that the user's callbacks never find Raft halfway through a step.
func (m *Member) later(f func()) { m.due = append(m.due, f) }

// afterApplying calls then once the state machine has been given everything committed so far.
func (m *Member) afterApplying(then func()) { m.background(func() {}, then) }

// within returns a time from d to 2d ahead.
func (m *Member) within(d time.Duration) clock.Time {
	return m.now.Add(d + time.Duration(m.random.Int64N(int64(d))))
}

func (m *Member) write(w disk.Write) {
	if own := m.stored.Identity(); w.Snapshot != nil && (w.Snapshot.Cluster == "" || own != "" && w.Snapshot.Cluster != own) {
		panic(fmt.Sprintf("a snapshot of cluster %q would replace the log of %q", w.Snapshot.Cluster, own))
	}
	m.stored.Apply(w)
	m.written++
	if w.Snapshot != nil {
		m.seat.toldDisk = 0 // It replaces the write that told.
	}
	m.known, m.summary = nil, nil
	m.config.Disk.Write(w)
}

func (m *Member) flushed() bool { return m.config.Disk.Durable() == m.written }

// announce tells Events of a change of leader. This server's own Lead comes from startLeading.
func (m *Member) announce() {
	leader := 0
	switch s := m.seat; {
	case m.leading():
		leader = m.config.Self
	case s != nil && s.caughtUp && m.lead == nil:
		leader = serverOf(s.leader)
	}
	if leader != m.announced {
		m.announced = leader
		m.config.Events.Follow(leader)
	}
}
