package node

import (
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine"
	"halden.example/bracket/internal/wire"
)

// A handover replaces an engine with no gap in its answers. The heir is the next leader or, for a new inventory,
// the leader itself. It runs an understudy: a second engine that is given the first one's evidence, and then every
// frame and query that the first one takes, in order. The understudy's probes are sent, and its replies are kept back.
// When the first engine stops, the understudy has all that was ever acknowledged or answered from, and every query in
// hand. It carries on the same sessions, and replies once a quorum has confirmed it.
//
// No message is sent twice. If one is lost, the heir starts from the stations' snapshots, as after any election.

// handoverSilence is how long either side waits for the other.
const handoverSilence = 300 * time.Millisecond

// Handover is a message between a leader and its heir. One of the two is set.
type Handover struct {
	Briefing *Briefing
	Progress *Progress
}

// Briefing is what the leader's engine has been through since the last one. Its lists happened in this order.
type Briefing struct {
	// ID names the handover, and rises. Seq counts its briefings from 1, and the first is empty.
	ID, Seq, Epoch uint64
	// Sent is the field's clock. Echo is the last Progress.Sent heard, and Held how long ago that was.
	Sent, Echo clock.Time
	Held       time.Duration

	Ups      []RoutedUp
	Dossiers []engine.Dossier
	Asks     []RoutedAsk
	Replied  []engine.Origin
	// Rehearsed says that the heir may take over. Sessions says that the leader's engine has stopped.
	Rehearsed bool
	Sessions  *Sessions
}

// Progress is the heir's answer to briefings.
type Progress struct {
	ID, Applied uint64
	Sent        clock.Time
	Probes      []RoutedDown
	// Stop asks the leader's engine to stop, since the heir now leads.
	Stop bool
}

// RoutedUp is a field message, and the way that it came.
type RoutedUp struct {
	From engine.Route
	Up   wire.Up
}

// RoutedDown is a message for the field, and the way to send it.
type RoutedDown struct {
	To   engine.Route
	Down wire.Down
}

// RoutedAsk is a query, and where its reply goes.
type RoutedAsk struct {
	From engine.Origin
	Ask  Ask
}

// Brief begins a handover to another server, unless this one does not lead or is changing its inventory.
func (n *Node) Brief(now clock.Time, heir int) {
	if n.engine() != nil && n.lead.briefer == nil {
		n.lead.brief(now, heir)
	}
}

// Briefing reports whether a handover has yet to reach the point where the heir can take over, or to fail.
func (n *Node) Briefing() bool {
	return n.lead != nil && n.lead.briefer != nil && !n.lead.briefer.awaitsElection()
}

// EachClock visits the bounds that this server's engine, and its understudy, put on the stations' sampling clocks.
// Bounds that miss by some milliseconds seldom give a wrong reply, so the simulation checks them directly.
func (n *Node) EachClock(now clock.Time, visit func(station int32, earliest, latest clock.Time)) {
	if e := n.engine(); e != nil {
		e.EachClock(now, visit)
	}
	if n.understudy != nil {
		n.understudy.engine.EachClock(now, visit)
	}
}

// FromHandover takes a message of a handover, which arrived at the given time.
func (n *Node) FromHandover(now, arrived clock.Time, from int, h *Handover) {
	if h.Briefing != nil {
		n.takeBriefing(now, arrived, from, h.Briefing)
	}
	if h.Progress != nil && n.lead != nil && n.lead.briefer != nil {
		n.lead.briefer.takeProgress(now, arrived, h.Progress)
	}
}

func (n *Node) sendHandover(to int, h *Handover) {
	if to == n.self {
		n.toSelf = append(n.toSelf, h)
	} else {
		n.out.Handover(to, h)
	}
}

func (n *Node) tickHandover(now clock.Time) {
	if n.lead != nil && n.lead.briefer != nil {
		n.lead.briefer.tick(now)
	}
	n.deliverToSelf(now)
	if n.understudy != nil {
		n.understudy.tick(now)
	}
	n.deliverToSelf(now)
}

func (n *Node) deliverToSelf(now clock.Time) {
	for len(n.toSelf) > 0 {
		h := n.toSelf[0]
		n.toSelf = n.toSelf[1:]
		n.FromHandover(now, now, n.self, h)
	}
}
