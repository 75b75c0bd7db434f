package chaos

import (
	"slices"
	"time"
)

// A packet carries up to packetBytes of one connection's messages, and has headerBytes of Ethernet, IP and TCP.
const packetBytes, headerBytes = 1448, 66

// Uplink is a line that carries only so many bytes from the field to the servers. Its connections take turns,
// a packet each, as TCP's do. So a ping on an idle one overtakes the frames that wait on a busy one.
type Uplink struct {
	// KbitPerSecond may be changed at any time. Zero means no limit.
	KbitPerSecond float64
	// Bytes counts all that it has carried under a limit.
	Bytes int

	turns []*connection
}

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
	leave func()
}

// queueUp calls leave once a message has passed the uplink.
func (w *World) queueUp(c *connection, bytes int, leave func()) {
	u := &w.Uplink
	if u.KbitPerSecond == 0 && len(u.turns) == 0 {
		leave()
		return
	}
	if c.queue = append(c.queue, queued{bytes, leave}); len(c.queue) > 1 {
		return
	}
	if u.turns = append(u.turns, c); len(u.turns) == 1 {
		w.sendPacket(w.Now())
	}
}

// sendPacket sends the packet whose turn it is, and goes on until none waits.
func (w *World) sendPacket(at time.Duration) {
	u := &w.Uplink
	c, size, whole := u.turns[0], 0, 0
	for ; whole < len(c.queue); whole++ {
		m := &c.queue[whole]
		taken := min(m.bytes, packetBytes-size)
		if size, m.bytes = size+taken, m.bytes-taken; m.bytes > 0 {
			break
		}
	}
	if size += headerBytes; u.KbitPerSecond > 0 {
		u.Bytes += size
		at += u.timeFor(size)
	}
	w.at(at, func() {
		for _, m := range c.queue[:whole] {
			m.leave()
		}
		if c.queue = slices.Delete(c.queue, 0, whole); c.closed {
			c.queue = nil
		}
		if u.turns = u.turns[1:]; len(c.queue) > 0 {
			u.turns = append(u.turns, c)
		}
		if len(u.turns) > 0 {
			w.sendPacket(at)
		}
	})
}
