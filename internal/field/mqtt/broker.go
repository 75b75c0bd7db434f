package mqtt

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/eclipse/paho.mqtt.golang/packets"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/field/feed"
	"halden.example/bracket/internal/inventory/source"
)

const (
	// SubscribeAfter allows for a broker that has just woken, since nothing on a new connection would date what it has yet to pass on.
	SubscribeAfter = longestCatchUp

	firstRetry, longestRetry = 250 * time.Millisecond, 4 * time.Second
	// A refused subscription is asked for again after askAgain, since the broker's rules may have been mended.
	askAgain = 10 * time.Second
	// birthsPerPing paces the requests for births by how quickly the broker answers.
	birthsPerPing = 500
)

var (
	errSilent  = errors.New("the broker does not answer")
	errRefused = errors.New("the broker refuses the subscription; let this user read the topic")
	errNotMQTT = errors.New("what the broker sent is not MQTT 3.1.1")
)

// listener makes values of the messages that one filter matches.
type listener interface {
	add(from source.Published, address string)
	remove(from source.Published) (left int)
	take(m *message)
	// interrupt says that messages may have been lost.
	interrupt(now clock.Time, cause error)
	why(from source.Published) error
}

type subscription struct {
	listener
	state subscriptionState
}

type subscriptionState uint8

const (
	unanswered subscriptionState = iota
	granted
	refused
)

// broker is what is wanted of one, and outlasts its connections.
type broker struct {
	source.Broker
	config *Config
	// subscriptions is by filter. nodes has those that are Sparkplug's, in a fixed order.
	subscriptions map[string]*subscription
	nodes         []*subscription
	pingEvery     time.Duration
	// A birth would not count if it were dated before enrolledAt, so none is asked for until it will be.
	enrolledAt clock.Time

	// session is nil until retryAt. failure is what ended the last, until another is accepted.
	session *session
	failure error
	retryAt clock.Time
	retryIn time.Duration
}

func newBroker(config *Config, at source.Broker) *broker {
	return &broker{Broker: at, config: config, subscriptions: map[string]*subscription{}, pingEvery: longestPingGap, retryAt: -clock.Never, retryIn: firstRetry}
}

func filterOf(from source.Published) string {
	if m, ok := from.(source.Metric); ok {
		return nodeFilter(m.Group, m.Node)
	}
	return from.(source.Topic).Name
}

func (b *broker) add(from source.Published, address string) {
	filter := filterOf(from)
	if b.subscriptions[filter] == nil {
		s := &subscription{listener: &topic{config: b.config}}
		if m, ok := from.(source.Metric); ok {
			s.listener, b.nodes = newNode(b.config, m), append(b.nodes, s)
		}
		b.subscriptions[filter] = s
		b.noteChange(filter)
	}
	b.subscriptions[filter].add(from, address)
}

func (b *broker) remove(from source.Published) {
	if filter := filterOf(from); b.subscriptions[filter].remove(from) == 0 {
		delete(b.subscriptions, filter)
		b.noteChange(filter)
	}
}

func (b *broker) noteChange(filter string) {
	if b.session != nil {
		b.session.changed = append(b.session.changed, filter)
	}
}

func (b *broker) open(id uint64) {
	b.session = &session{id: id, out: b.config.Out, requests: map[uint16][]string{}}
	b.config.Out.Open(id, b.Broker)
}

func (b *broker) tick(now clock.Time) (next clock.Time) {
	if b.session == nil {
		return b.retryAt
	} else if !b.session.accepted {
		return clock.Never
	}
	if settled := b.session.acceptedAt.Add(SubscribeAfter); now < settled {
		return min(settled, b.session.ping(now))
	}
	b.session.sendChanges(func(filter string) bool { return b.subscriptions[filter] != nil })
	if !b.birthWouldCount(now) {
		b.session.dating.pingBy(now.Add(feed.LookEvery))
	}
	return b.session.ping(now)
}

// birthWouldCount allows for a node whose clock is behind, although it is taken to be ahead.
func (b *broker) birthWouldCount(now clock.Time) bool {
	return min(b.session.dating.after, now.Add(-2*maxSkew)) >= b.enrolledAt
}

func (b *broker) take(now clock.Time, e *Event) {
	s, err := b.session, e.Err
	switch e.Kind {
	case Opened:
		s.connect(now, fmt.Sprintf("bracket%016x", b.config.Seed+s.id), b.User, e.Data)
	case Received:
		s.spokeAt = e.At
		err = s.frames.cut(e.Data, func(p packets.ControlPacket, whole bool) error { return b.takePacket(now, e, p, whole) })
	case Drained:
		if s.heard = e.At; s.dating.awaited && e.At.Sub(max(s.dating.askedAt, s.spokeAt)) > b.config.Wait {
			err = errSilent
		}
	case Closed:
	}
	if err != nil {
		b.fail(now, err)
	}
}

func (b *broker) takePacket(now clock.Time, e *Event, packet packets.ControlPacket, whole bool) error {
	s := b.session
	if _, greets := packet.(*packets.ConnackPacket); greets == s.accepted {
		return errNotMQTT
	}
	switch p := packet.(type) {
	case *packets.ConnackPacket:
		return b.takeGreeting(e.At, p.ReturnCode)
	case *packets.SubackPacket:
		return b.takeGrants(now, s.answered(p.MessageID), p.ReturnCodes)
	case *packets.UnsubackPacket:
		s.answered(p.MessageID)
	case *packets.PingrespPacket:
		if !s.dating.awaited {
			return errNotMQTT
		}
		s.dating.answered(e.At, b.pingEvery)
		b.askForWhatIsMissing(now, e.Wall)
	case *packets.PublishPacket:
		if to := b.subscriptions[filterMatching(p.TopicName)]; to != nil {
			to.take(&message{
				topic: p.TopicName, payload: p.Payload, retained: p.Retain, tooLarge: !whole,
				arrival: arrival{now: now, after: s.dating.after, by: e.At, wall: e.Wall.Add(maxSkew)},
			})
		}
	default:
		return errNotMQTT
	}
	return nil
}

func (b *broker) takeGreeting(at clock.Time, code byte) error {
	switch code {
	case packets.Accepted:
	case packets.ErrRefusedBadUsernameOrPassword, packets.ErrRefusedNotAuthorised:
		return errors.New("the broker refuses the login; check the source's user, and its password in the device folder")
	default:
		return fmt.Errorf("the broker answers with code %d (%s)", code, packets.ConnackReturnCodes[code])
	}
	s := b.session
	s.accepted, s.acceptedAt, s.heard, s.changed = true, at, at, slices.Sorted(maps.Keys(b.subscriptions))
	s.dating.greeted(at)
	b.failure = nil
	b.config.Changed(b.Broker, nil)
	return nil
}

func (b *broker) takeGrants(now clock.Time, filters []string, codes []byte) error {
	const failure = 0x80
	if len(codes) != len(filters) {
		return errNotMQTT
	}
	b.session.dating.pingBy(now) // Births are asked for at the next answer.
	for i, filter := range filters {
		switch s := b.subscriptions[filter]; {
		case s == nil:
		case codes[i] < failure:
			s.state = granted
		default:
			s.state, b.session.refused, b.session.refusedAt = refused, append(b.session.refused, filter), now
			b.config.Unused(filter, errRefused)
		}
	}
	return nil
}

func (b *broker) askForWhatIsMissing(now clock.Time, wall time.Time) {
	s, room := b.session, birthsPerPing
	if now.Sub(s.refusedAt) > askAgain {
		s.changed, s.refused = append(s.changed, s.refused...), nil
	}
	b.nodes = slices.DeleteFunc(b.nodes, func(to *subscription) bool { return len(to.listener.(*node).devices) == 0 })
	if b.Passive || !b.birthWouldCount(now) {
		return
	}
	for _, to := range b.nodes {
		if n := to.listener.(*node); room > 0 && to.state == granted && n.birthIsDue(now) {
			s.publish(n.askForBirth(now, wall))
			room--
		}
	}
}

func (b *broker) fail(now clock.Time, cause error) {
	s := b.session
	if s.accepted {
		lost := fmt.Errorf("the connection to its broker was lost: %w", cause)
		for _, filter := range slices.Sorted(maps.Keys(b.subscriptions)) {
			b.subscriptions[filter].state = unanswered
			b.subscriptions[filter].interrupt(now, lost)
		}
		if now.Sub(s.acceptedAt) > longestRetry {
			b.retryIn = firstRetry
		}
	}
	b.config.Out.Close(s.id)
	b.config.Changed(b.Broker, cause)
	b.session, b.failure, b.retryAt, b.retryIn = nil, cause, now.Add(b.retryIn), min(2*b.retryIn, longestRetry)
}
