package mqtt

import (
	"slices"

	"github.com/eclipse/paho.mqtt.golang/packets"

	"halden.example/bracket/internal/model/clock"
)

// trial tries filters on a connection of its own, since some brokers end a connection that asks for a forbidden one.
type trial struct {
	aside
	// suspects were being asked for when the main connection ended.
	suspects []string
	// It is trying so many of the first. That is one more than have passed on this connection, so it doubles.
	trying, passed int
}

func (b *broker) tryNext(now clock.Time) {
	t := &b.trial
	for t.trying == 0 && len(t.suspects) > 0 && (b.subscriptions[t.suspects[0]] == nil || !b.subscriptions[t.suspects[0]].suspect) {
		t.suspects = t.suspects[1:]
	}
	if len(t.suspects) == 0 {
		t.close()
	} else if t.need(now) && t.trying == 0 {
		t.trying = min(t.passed+1, len(t.suspects), filtersPerRequest)
		t.session.changed = slices.Clone(t.suspects[:t.trying])
	}
	t.tick(now, b.dial, func(string) bool { return true })
}

func (b *broker) takeFromTrial(now clock.Time, e *Event) {
	t := &b.trial
	err := t.session.take(now, e, func(packet packets.ControlPacket, _ bool) error {
		p, answers := packet.(*packets.SubackPacket)
		if !answers || t.session.answered(p.MessageID) == nil {
			return nil
		} else if len(p.ReturnCodes) != t.trying || slices.Max(p.ReturnCodes) >= refusal {
			return errRefused
		}
		t.passed += t.trying
		b.acquit(t.trying)
		return nil
	})
	if err == nil {
		return
	}
	switch t.close(); t.trying {
	case 1:
		b.convict(now)
	case 0:
		b.acquit(len(t.suspects)) // The broker may allow only one connection.
	}
	t.trying, t.passed = 0, 0
}

// acquit gives the first n suspects back to the main connection.
func (b *broker) acquit(n int) {
	t := &b.trial
	for _, filter := range t.suspects[:n] {
		if s := b.subscriptions[filter]; s != nil && s.suspect {
			s.suspect, s.state = false, unanswered
			b.noteChange(filter)
		}
	}
	t.trying, t.suspects = 0, t.suspects[n:]
}

// convict sends the first suspect to the back. Only one that has been refused before must wait for its turn.
func (b *broker) convict(now clock.Time) {
	t := &b.trial
	if s := b.subscriptions[t.suspects[0]]; s != nil && s.suspect {
		s.state = refused
		b.config.Unused(t.suspects[0], errRefused)
	}
	t.suspects, t.restUntil = append(t.suspects[1:], t.suspects[0]), now.Add(firstRetry)
	if next := b.subscriptions[t.suspects[0]]; next != nil && next.state == refused {
		t.restUntil = now.Add(askAgain)
	}
}
