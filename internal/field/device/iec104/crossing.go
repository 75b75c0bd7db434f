package iec104

import (
	"net"
	"sync"

	iec104 "github.com/otfabric/go-iec104"
	"github.com/otfabric/go-iec104/apci"
	"github.com/otfabric/go-iec104/asdu"
)

// arrival is an ASDU, and how many of this connection's requests the RTU had received when it sent that.
type arrival struct {
	*asdu.ASDU
	received uint16
}

// counts passes that number from the library's link layer to its handler, which gets the same frames later, in order.
type counts struct {
	iec104.NopMetrics
	mu      sync.Mutex
	waiting []uint16
}

func (c *counts) OnFrameReceived(_ net.Addr, f apci.Frame, _ int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if f.Format == apci.FormatI && f.ASDU != nil {
		c.waiting = append(c.waiting, f.RecvSeq)
	}
}

func (c *counts) OnDecodeError(net.Addr, error) { c.next() }

func (c *counts) next() (received uint16) {
	c.mu.Lock()
	defer c.mu.Unlock()
	received, c.waiting = c.waiting[0], c.waiting[1:]
	return received
}

// crossing finds the frames that left the RTU before our latest request reached it. A stalled link, or a pause
// of this process, can hold up another master's whole reply until then.
type crossing struct {
	// sent counts the requests. The latest inARow of them were for the RTU at to.
	sent   uint16
	to     asdu.CommonAddr
	inARow uint64
	// trusted says that the RTU's replies have been seen to acknowledge their requests. seen says that one in this reading did not.
	trusted, seen bool
}

func (c *crossing) send(to asdu.CommonAddr) {
	if to != c.to {
		c.to, c.inARow = to, 0
	}
	c.sent, c.inARow = apci.SeqNext(c.sent), c.inARow+1
}

// crossed returns how many of our requests were on their way when a frame left the RTU.
// begins says that the reply to the latest could begin with it.
func (c *crossing) crossed(a arrival, begins bool) uint64 {
	if c.seen = c.seen || begins && a.received != c.sent; !c.trusted || a.CommonAddr != c.to {
		return 0
	}
	const sequenceNumbers = 1 << 15
	return min(uint64((c.sent-a.received)%sequenceNumbers), c.inARow)
}

func (c *crossing) endReading(outcome state) {
	c.trusted, c.seen = c.trusted && (!c.seen || outcome != silent) || outcome == taken && !c.seen, false
}

func (a *account) noteLatest(s subject) {
	copy(a.latest[1:], a.latest[:])
	a.latest[0] = s
}

// precedesAll reports whether f left the RTU before any of our last n requests for its subject had reached it.
func (a *account) precedesAll(f frame, crossed, n uint64) bool {
	var behind uint64
	for _, s := range a.latest[:min(crossed, uint64(len(a.latest)))] {
		if s == f.subject {
			behind++
		}
	}
	return 0 < n && n <= behind
}

// confirmAnothers is for a confirmation that came ahead of all our requests that await one.
func (a *account) confirmAnothers(f frame) {
	if a.Masters = true; a.declared.Restarts {
		return
	}
	r := &a.reading
	if f.subject != r.subject || f.subject != r.last.subject || a.unconfirmed.Count(f.fits) < a.unconfirmed.Len() {
		a.Interrogations.Owe(f.debt())
		a.listUnconfirmedAgain()
		return
	}
	// The debts are all alike, so the first of ours can stand for the other's, and none is listed twice.
	r.lastSerial = a.Interrogations.Owe(r.last.debt())
	r.from, r.overtaken = r.from+1, true
}
