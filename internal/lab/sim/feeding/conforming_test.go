package feeding

import (
	"fmt"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/field/feed"
	"halden.example/bracket/internal/field/mqtt/sparkplug"
	"halden.example/bracket/internal/model/wire"
)

func TestConformingNodesStayTrue(t *testing.T) {
	try(t, func(seed uint64) *world { return newConformingWorld(seed, ms) })
}

func TestConformingNodesWithCoarseClocksStayTrue(t *testing.T) {
	try(t, func(seed uint64) *world { return newConformingWorld(seed, 400*ms) })
}

func TestLateChangesStayTrueBesideAnotherStationAndThroughStops(t *testing.T) {
	try(t, func(seed uint64) *world {
		w := newConformingWorld(seed, ms)
		for _, n := range w.broker.nodes {
			n.lag, n.oldStamps = w.between(20*ms, 600*ms), 0 // A birth that repeats a late cache is a known issue.
		}
		if w.after(w.between(ms, 10*time.Second), w.broker.startNeighbour); seed%3 == 0 {
			w.stopRepeatedly()
		}
		return w
	})
}

// These nodes are awkward but sound, and lose one message each. So nearly every answer is owed.
func TestSoundNodesAreAnsweredBesideAnotherStation(t *testing.T) {
	t.Parallel()
	for _, seed := range seedsOf(t) {
		w, width := newWorld(seed), rounding*top
		for _, q := range w.quantities {
			q.heartbeat, width = 8*time.Second, width+2*q.deadband
		}
		w.addBroker()
		w.nextGrid()
		w.startServer()
		if w.healed = true; *seeds == 1 {
			w.trace = t.Output()
		}
		for _, n := range w.broker.nodes {
			n.stamping, n.grain, n.lag, n.oldStamps = whenQueued, oneOf(w, ms, time.Second), oneOf(w, 0, time.Second), oneOf(w, 0, len(n.metrics)+1)
			w.after(w.between(5*time.Second, 25*time.Second), func() { n.seq = (n.seq + 1) % 256 })
		}
		w.broker.startNeighbour()
		w.pass(12 * time.Second)
		const queries, owed = 30, 22
		answers := 0
		for range queries {
			a := w.ask(api.Request{Query: "sum(level)", Accuracy: api.Within(width), DeadlineMs: 1000})
			if w.pass(time.Second); a.reply != nil && a.reply.Status == api.Answer {
				answers++
			}
		}
		if answers < owed {
			w.failf("%d of %d queries were answered", answers, queries)
		}
		w.judge(t, seed)
	}
}

// startNeighbour gives it every source, and no sensor to sample.
func (b *broker) startNeighbour() {
	b.neighbour = &process{world: b.world, sampler: feed.NewSampler(feed.Config{Host: b.process.host})}
	b.neighbour.startClient()
	b.neighbour.client.Put, b.neighbour.client.Seed = b.neighbour.sampler.Put, b.Uint64()
	var specs []wire.Spec
	for _, q := range b.quantities {
		specs = append(specs, wire.Spec{Period: q.period, Source: fmt.Sprint(b.sources[q], "deadband=0&heartbeat_ms=", q.heartbeat.Milliseconds())})
	}
	b.neighbour.client.Enrol(b.now, 0, specs)
}

// newConformingWorld has nodes that stamp every payload and obey every request. Other hosts ask for births, topics overtake each other, and bridges make copies.
func newConformingWorld(seed uint64, grain time.Duration) *world {
	w := newPublishedWorld(seed)
	w.broker.conforming, w.broker.skew = true, oneOf(w, 0, 100*ms, -100*ms)
	for _, n := range w.broker.nodes {
		n.stamping, n.grain, n.oldStamps = oneOf(w, whenQueued, whenSent), grain, oneOf(w, 0, 1, len(n.metrics)+1)
		for at := 3 * time.Second; at < 28*time.Second; at += w.between(200*ms, 10*time.Second) {
			w.after(at, oneOf(w, n.beAsked, n.beAskedAndCopied, n.beOvertaken, n.beCopied, func() { n.birthDue = true }))
		}
	}
	return w
}

func (n *edgeNode) beAsked() {
	n.tracef("another host asks node %s for a birth", n.name)
	n.publish(publication{topic: n.topic("NCMD"), payload: sparkplug.Rebirth(n.stamp())})
	n.birthDue = true
}

// beAskedAndCopied has the last life's births come again just after the next one's.
func (n *edgeNode) beAskedAndCopied() {
	var births []publication
	for _, m := range n.left {
		if m.topic == n.topic("NBIRTH") {
			births = []publication{m}
		} else if m.topic == n.topic("DBIRTH") {
			births = append(births, m)
		}
	}
	n.beAsked()
	n.after(3*step, func() { n.copy(births) })
}

func (n *edgeNode) beCopied() {
	from := len(n.left) - n.IntN(1+min(len(n.left), oneOf(n.world, 4, 1000)))
	n.copy(n.left[from:min(from+1+n.IntN(3), len(n.left))])
}

func (n *edgeNode) copy(messages []publication) {
	for _, m := range messages {
		n.tracef("a bridge repeats a message to %s", m.topic)
		n.publish(publication{topic: m.topic, payload: m.payload})
	}
}

func (n *edgeNode) beOvertaken() {
	if n.slowTopic == "" {
		n.slowTopic, n.slowUntil = n.topic(oneOf(n.world, "NBIRTH", "NDATA", "DBIRTH", "DDATA")), n.now.Add(n.between(10*ms, 2*time.Second))
		n.tracef("%s is overtaken, until %v", n.slowTopic, n.slowUntil.Sub(0))
		n.after(n.between(ms, time.Second), n.beAsked)
	}
}
