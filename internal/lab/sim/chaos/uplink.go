package chaos

import (
	"slices"
	"time"

	"halden.example/bracket/internal/model/wire"
)

const (
	// A packet carries up to packetBytes of one connection's messages, and has headerBytes of Ethernet, IP and TCP.
	packetBytes, headerBytes = 1448, 66
	// TCP sends a lost packet again after resendAfter. It takes only a round trip if others follow it.
	resendAfter, quickResend = 200 * time.Millisecond, 10 * time.Millisecond
)

// Uplink is a line that carries only so many bytes from the field to the servers. Its connections take turns,
// a packet each, as TCP's do. So a ping on an idle one overtakes the frames that wait on a busy one.
type Uplink struct {
	// KbitPerSecond may be changed at any time. Zero means no limit.
	KbitPerSecond float64
	// Bloated gives it one buffer without limit, so that no message overtakes another.
	Bloated bool
	// Loss is the share of its packets that must be sent again. All that follows on the connection waits for that.
	Loss float64
	// Machines, unless it is zero, puts only the first so many of the field's behind it.
	Machines int
	// Headerless has it count only the messages' own bytes, so that joining them in a packet gains nothing.
	Headerless bool
	// Bytes counts all that it has carried under a limit.
	Bytes int

	turns []*connection
	busy  bool
	// stalledUntil is the earliest that another packet may leave.
	stalledUntil time.Duration
}

// Stall has it carry nothing until a time, and lose nothing.
func (u *Uplink) Stall(until time.Duration) { u.stalledUntil = until }

// Wait is how long it would take to carry all that is queued.
func (u *Uplink) Wait() (wait time.Duration) {
	for _, c := range u.turns {
		for _, m := range c.queue {
			wait += u.timeFor(m.bytes)
		}
	}
	return wait
}

func (u *Uplink) timeFor(bytes int) time.Duration {
	return time.Duration(float64(8*bytes) / u.KbitPerSecond * float64(time.Millisecond))
}

// queued is a message that has so many bytes yet to leave.
type queued struct {
	bytes int
	since time.Duration
	up    *wire.Up
}

// queueUp sends a message on once it has passed the uplink. As on a real link, a ping is not added to one that is still waiting.
func (w *World) queueUp(c *connection, bytes int, up *wire.Up) {
	u := &w.Uplink
	if u.KbitPerSecond == 0 && len(c.queue) == 0 || u.Machines > 0 && -c.process.machine.number > u.Machines {
		c.sendUp(up, w.Now())
		return
	}
	if up.Ping && slices.ContainsFunc(c.queue, func(m queued) bool { return m.up.Ping && m.up.Partition == up.Partition && m.up.Move == up.Move }) {
		return
	}
	if c.queue = append(c.queue, queued{bytes, w.Now(), up}); len(c.queue) == 1 {
		w.awaitTurn(c, w.Now())
	}
}

func (w *World) awaitTurn(c *connection, at time.Duration) {
	u := &w.Uplink
	if u.turns = append(u.turns, c); !u.busy {
		w.sendPacket(at)
	}
}

// sendPacket sends the packet whose turn it is, and goes on until none waits.
func (w *World) sendPacket(at time.Duration) {
	u := &w.Uplink
	if u.busy = len(u.turns) > 0; !u.busy {
		return
	}
	if u.Bloated {
		slices.SortStableFunc(u.turns, func(a, b *connection) int { return int(a.queue[0].since - b.queue[0].since) })
	}
	c, size, whole, lost := u.turns[0], 0, 0, w.chance(u.Loss)
	for ; whole < len(c.queue); whole++ {
		m := &c.queue[whole]
		taken := min(m.bytes, packetBytes-size)
		if size += taken; taken < m.bytes {
			if !lost {
				m.bytes -= taken
			}
			break
		}
	}
	if !u.Headerless {
		size += headerBytes
	}
	if u.KbitPerSecond > 0 {
		u.Bytes += size
		at = max(at, u.stalledUntil) + u.timeFor(size)
	}
	w.at(at, func() {
		if u.turns = u.turns[1:]; lost {
			again := at + resendAfter
			if whole < len(c.queue) {
				again = at + quickResend
			}
			w.at(again, func() { w.awaitTurn(c, again) })
		} else {
			for _, m := range c.queue[:whole] {
				c.sendUp(m.up, m.since)
			}
			if c.queue = slices.Delete(c.queue, 0, whole); c.closed {
				c.queue = nil
			}
			if len(c.queue) > 0 {
				u.turns = append(u.turns, c)
			}
		}
		w.sendPacket(at)
	})
}
