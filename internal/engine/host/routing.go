package host

import (
	"slices"
	"sync"

	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// maxAsked bounds the partitions that are remembered for one link.
const maxAsked = 1024

// deliver waits only for the site's node. All partitions share a connection, so one that has stalled must lose its messages and hold up no other.
func (h *Host) deliver(partition uint64, input Input) {
	if partition == wire.SitePartition {
		h.Feed(partition, input)
	} else {
		h.Offer(partition, input)
	}
}

// FromPeer takes another server's message, which reached this machine at the given time.
func (h *Host) FromPeer(arrived clock.Time, from int, m *node.Message) {
	if m.Wish != nil {
		h.takeWish(*m.Wish)
		return
	}
	h.deliver(m.Partition, func(n *node.Node, now clock.Time) { n.FromPeer(now, min(arrived, now), from, m) })
}

func (o outputs) ToPeer(server int, m *node.Message) {
	m.Partition = o.runner.Partition
	o.Outputs.ToPeer(server, m)
}

func (o outputs) ToField(link uint64, d *wire.Down) {
	d.Partition = o.runner.Partition
	o.Outputs.ToField(link, d)
}

// Amend goes straight to a leader that has no replica of the partition, and so has seen nothing.
func (o outputs) Amend(a *breach.Amendment) (proposed bool) {
	h, partition := o.runner.host, o.runner.Partition
	if o.Outputs.Amend(a) {
		return true
	}
	leader := h.Leader()
	if proposed = partition != wire.SitePartition && leader != 0 && leader != h.template.Self && !slices.Contains(h.Servers(partition), leader); proposed {
		o.Outputs.ToPeer(leader, &node.Message{Amendment: a})
	}
	return proposed
}

// links remembers which partitions each field link has asked for. A node that is made later greets those links.
type links struct {
	mu    sync.Mutex
	asked map[uint64][]uint64
}

func (l *links) add(link uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.asked[link] = nil
}

func (l *links) count() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return uint64(len(l.asked))
}

func (l *links) ask(link, partition uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if asked := l.asked[link]; len(asked) < maxAsked && !slices.Contains(asked, partition) {
		l.asked[link] = append(asked, partition)
	}
}

func (l *links) askingFor(partition uint64) (all []uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for link, asked := range l.asked {
		if slices.Contains(asked, partition) {
			all = append(all, link)
		}
	}
	slices.Sort(all)
	return all
}

func (l *links) forget(link uint64) (asked []uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	asked = l.asked[link]
	delete(l.asked, link)
	return asked
}

// LinkUp says that a field process has connected. Only the site's node greets it.
func (h *Host) LinkUp(link uint64) {
	h.links.add(link)
	h.Feed(wire.SitePartition, func(n *node.Node, now clock.Time) { n.LinkUp(now, link) })
}

// LinkDown must follow the link's last message.
func (h *Host) LinkDown(link uint64) {
	for _, partition := range append([]uint64{wire.SitePartition}, h.links.forget(link)...) {
		h.Feed(partition, func(n *node.Node, now clock.Time) { n.LinkDown(now, link) })
	}
}

// FromField takes a field process's message, which reached this machine at the given time.
func (h *Host) FromField(arrived clock.Time, link uint64, up *wire.Up) {
	if up.Partition != wire.SitePartition {
		if h.site.Status().Overhears {
			h.Offer(wire.SitePartition, func(n *node.Node, now clock.Time) { n.Overhear(now, min(arrived, now), link, up) })
		}
		if up.Ping {
			h.links.ask(link, up.Partition)
		}
		if up.Ping && h.runner(up.Partition) == nil {
			h.Offer(wire.SitePartition, func(_ *node.Node, now clock.Time) { h.tellAbsence(now, link, up.Partition) })
		}
	}
	h.deliver(up.Partition, func(n *node.Node, now clock.Time) { n.FromField(now, min(arrived, now), link, up) })
}

// tellAbsence runs on the site's loop, which also makes the nodes. So it cannot overtake a new node's greeting.
func (h *Host) tellAbsence(now clock.Time, link, partition uint64) {
	answer := &wire.Down{Partition: partition, Server: h.template.Self, Sent: now, Absent: wire.Elsewhere}
	if site := h.site.Status(); site.ConfirmsInventory && !has(site.Catalog, partition) {
		answer.Absent = wire.Nowhere
	}
	if h.runner(partition) == nil {
		h.template.Out.ToField(link, answer)
	}
}

// shareOfBytes returns a node's FieldBytes. The links carry all partitions, so each byte counts for whichever node looks first.
func (h *Host) shareOfBytes() func() uint64 {
	if h.template.FieldBytes == nil {
		return nil
	}
	var own uint64
	return func() uint64 {
		told := h.toldBytes.Load()
		if all := h.template.FieldBytes(); h.toldBytes.CompareAndSwap(told, all) {
			own += all - told
		}
		return own
	}
}
