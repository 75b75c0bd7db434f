package modbus

import (
	"context"
	"errors"
	"os"
	"time"
)

// lookFor is how long the connection is watched before a request. A deadline that has passed would not even look at it.
const lookFor = 5 * time.Millisecond

var errSecondMaster = errors.New("another master reads this unit, and its replies cannot be told from the station's")

// clearLine comes before each request. It takes the frames that are waiting, which cannot be that request's reply,
// and replaces a connection on which the request would only make a debt.
func (m *modbus) clearLine(ctx context.Context, u *served) error {
	if !m.spoilt && m.listensFirst() {
		m.takeWaitingFrames(u)
	}
	if m.spoilt || m.isUsedUp() {
		if err := m.replace(ctx); err != nil {
			return err
		}
	}
	if u.strangers.Stands() {
		return errSecondMaster
	}
	if u.suspect {
		u.Owed.Owe(shape{})
		u.suspect = false
	}
	if u.Owed.Len() == 0 {
		m.forgetEchoes(u.id)
	}
	return nil
}

func (m *modbus) takeWaitingFrames(u *served) {
	err := m.conn.SetDeadline(time.Now().Add(lookFor))
	for err == nil {
		var reply frame
		if reply, err = m.receive(u.id); err == nil {
			m.overhear(u, reply)
		}
	}
	if m.spoilt = !errors.Is(err, os.ErrDeadlineExceeded); m.gateway.RTU {
		_, _ = m.in.Discard(m.in.Buffered()) // It cannot fail.
	}
}

// overhear takes a frame that is not the reply which the current read awaits.
// On Modbus TCP that may be another master's, and so proves nothing, unless it has the number of the request that was last given up.
func (m *modbus) overhear(current *served, reply frame) {
	u := m.units[reply.unit]
	if u == nil || reply.damaged {
		return
	}
	m.rests.Get(u.id).RepliedLate()
	u.repliedLateAt = time.Now()
	if !m.gateway.RTU && (u.givenUp == nil || !reply.answers(*u.givenUp)) || u != current && u.differs(m.load(u.id)) {
		return
	}
	if u.givenUp = nil; !m.gateway.RTU && m.sentAt.Sub(u.givenUpSentAt) >= m.network.Options.Wait {
		u.outwaitedAt = time.Now()
	}
	_, refused := reply.exception()
	if _, owed := u.settle(reply); !owed && !refused && m.gateway.RTU {
		u.strangers, u.suspect = u.strangers.Repeated(), true
	}
	_ = m.save(u.unit) // The line sees for itself whether its turn was lost.
}

// differs reports whether another process has changed the unit's debts.
func (u *served) differs(stored account) bool {
	return stored.Owed.Next != u.Owed.Next || stored.Owed.Len() != u.Owed.Len()
}
