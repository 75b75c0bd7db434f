package mqtt

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/eclipse/paho.mqtt.golang/packets"

	"halden.example/bracket/internal/field/feed"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/source"
)

const (
	// subscribeAfter allows for a broker that has just woken, since nothing on a new connection would date what it has yet to pass on.
	subscribeAfter = longestCatchUp
	// A broker sends a retained message within retainedTakes of granting its subscription.
	retainedTakes = 500 * time.Millisecond
	// ListensAfter is how long after connecting a live message may still be taken for a retained one.
	ListensAfter = subscribeAfter + retainedTakes + 4*feed.LookEvery
	// refusal is the lowest code with which a broker refuses a subscription.
	refusal = 0x80

	firstRetry, longestRetry = 250 * time.Millisecond, 4 * time.Second
	// A refused subscription is asked for again after askAgain, since the broker's rules may have been mended.
	askAgain = 10 * time.Second
	// birthsPerPing paces the requests for births by how quickly the broker answers.
	birthsPerPing = 500
)

var (
	// ErrRenamed says why a source has no value although its broker works.
	ErrRenamed      = errors.New("the broker delivers messages under topics that were not asked for, so it may be renaming this one")
	errMayBeMounted = errors.New("its topic ends with another source's, and may be that one behind a mount point; it counts once a second connection has shown otherwise, or any other topic has had a message")
	errSilent       = errors.New("the broker does not answer")
	errRefused      = errors.New("the broker refuses the subscription; let this user read the topic")
	errNotMQTT      = errors.New("what the broker sent is not MQTT 3.1.1")
)

// listener makes values of the messages that one filter matches.
type listener interface {
	// add may be given a source again, with another heartbeat or other facts.
	add(from source.Published, address string, heartbeat time.Duration)
	remove(from source.Published) (left int)
	// granted says that the broker has taken the subscription, and settle that it has sent what it had retained.
	granted(at arrival)
	settle(now clock.Time)
	take(m *message)
	// restsOnPings reports whether nothing else, not even a stated fact, dated its last message.
	restsOnPings() bool
	// allState reports whether each of its sources states a fact.
	allState(fact source.Facts) bool
	// interrupt says that messages may have been lost.
	interrupt(now clock.Time, cause error)
	why(from source.Published) error
}

type subscription struct {
	listener
	state     subscriptionState
	grantedAt clock.Time
	// suspect says that it must pass a trial before it is asked for.
	suspect bool
	// mayBeAnothers says that its last message was dropped for its name.
	mayBeAnothers bool
	// digest is that of its last message.
	digest uint32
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
	identity
	client *Client
	config *Config
	// subscriptions is by filter. nodes has those that are Sparkplug's, in the order in which they are asked for births.
	subscriptions map[string]*subscription
	nodes         []*subscription
	gaps          gaps
	pingEvery     time.Duration
	// A birth would not count if it were dated before enrolledAt, so none is asked for until it will be.
	enrolledAt clock.Time

	// dotted has the filters with dots, by their names without. strays says that a message has matched no filter.
	dotted map[string]string
	strays bool
	// keepsNames says that a message has shown that it puts nothing before a topic.
	keepsNames bool
	// left has the filters that have been removed, while messages may still come for them.
	left map[string]bool

	lookout   lookout
	trial     trial
	errand    errand
	bridges   bridges
	nameCheck nameCheck
	// session is nil until retryAt. failure is what ended the last, until another is accepted.
	session *session
	failure error
	retryAt clock.Time
	retryIn time.Duration
}

func newBroker(c *Client, at source.Broker) *broker {
	return &broker{
		Broker: at, identity: identity{Identity: feed.Identity{Name: source.PlainAddress(at.Address)}, recallAt: clock.Never}, client: c, config: &c.Config,
		subscriptions: map[string]*subscription{}, dotted: map[string]string{}, left: map[string]bool{}, pingEvery: longestPingGap,
		lookout: lookout{aside: newAside()}, trial: trial{aside: newAside()}, errand: errand{aside: newAside()}, bridges: newBridges(),
		nameCheck: nameCheck{aside: newAside()}, retryAt: -clock.Never, retryIn: firstRetry,
	}
}

func filterOf(from source.Published) string {
	if m, ok := from.(source.Metric); ok {
		return nodeFilter(m.Group, m.Node)
	}
	return from.(source.Topic).Name
}

func (b *broker) add(from source.Published, address string, heartbeat time.Duration) {
	filter := filterOf(from)
	if b.subscriptions[filter] == nil {
		s := &subscription{grantedAt: clock.Never}
		if m, ok := from.(source.Metric); ok {
			s.listener, b.nodes = newNode(b.config, m, &b.gaps), append(b.nodes, s)
		} else {
			s.listener = &topic{config: b.config, bridges: &b.bridges, retainedDue: true, heardAt: clock.Never, subscribeAgain: func() {
				s.grantedAt = clock.Never
				b.noteChange(filter)
			}, everywhere: func() []*topic { return b.client.topicsLike(b, filter) }}
		}
		if b.subscriptions[filter] = s; strings.Contains(filter, ".") {
			b.dotted[withoutDots(filter)] = filter
		}
		b.noteChange(filter)
	}
	b.subscriptions[filter].add(from, address, heartbeat)
}

func (b *broker) remove(from source.Published) {
	if filter := filterOf(from); b.subscriptions[filter].remove(from) == 0 {
		b.left[filter] = true
		if delete(b.subscriptions, filter); b.dotted[withoutDots(filter)] == filter {
			delete(b.dotted, withoutDots(filter))
		}
		b.noteChange(filter)
	}
}

func (b *broker) noteChange(filter string) {
	if b.session != nil {
		b.session.changed = append(b.session.changed, filter)
	}
}

func (b *broker) dial() *session {
	b.client.lastConnection++
	id := b.client.lastConnection
	b.config.Out.Open(id, b.Broker)
	return &session{id: id, out: b.config.Out, name: fmt.Sprintf("bracket%016x", b.config.Seed+id), user: b.User, wait: b.config.Wait, requests: map[uint16][]string{}}
}

func (b *broker) close() {
	if b.session != nil {
		b.config.Out.Close(b.session.id)
	}
	b.lookout.close()
	b.trial.close()
	b.errand.close()
	b.bridges.close()
	b.nameCheck.close()
	b.session, b.trial.trying = nil, 0
}

func (b *broker) wants(filter string) bool {
	return b.subscriptions[filter] != nil && !b.subscriptions[filter].suspect
}

func (b *broker) tick(now clock.Time) (next clock.Time) {
	if b.session == nil {
		return b.retryAt
	} else if !b.session.accepted {
		return clock.Never
	}
	if settled := b.session.acceptedAt.Add(subscribeAfter); now < settled {
		return min(settled, b.session.ping(now))
	}
	b.sendChanges()
	b.errand.tick(now, b.dial, nil)
	b.bridges.tick(now, b.dial, func(string) bool { return true })
	b.tickNameCheck(now)
	b.lookout.tick(now, b.dial, b.lookout.wants)
	if b.tryNext(now); !b.birthWouldCount(now) || len(b.session.settling) > 0 {
		b.session.dating.pingBy(now.Add(feed.LookEvery))
	}
	return b.session.ping(now)
}

func (b *broker) sendChanges() {
	var held []string
	s := b.session
	if b.held != nil {
		held = slices.DeleteFunc(slices.Clone(s.changed), func(filter string) bool { return !b.held[filter] })
		s.changed = slices.DeleteFunc(s.changed, func(filter string) bool { return b.held[filter] })
	}
	s.sendChanges(func(filter string) bool { return filter == bridgeStates || b.wants(filter) })
	s.changed = append(s.changed, held...)
}

// birthWouldCount allows for a node whose clock is behind, although it is taken to be ahead.
func (b *broker) birthWouldCount(now clock.Time) bool {
	return min(b.session.dating.after, now.Add(-2*maxSkew)) >= b.enrolledAt
}

func (b *broker) take(now clock.Time, e *Event) {
	is := func(s *session) bool { return s != nil && s.id == e.Connection }
	switch {
	case is(b.lookout.session):
		b.takeFromLookout(now, e)
	case is(b.trial.session):
		b.takeFromTrial(now, e)
	case is(b.errand.session):
		b.errand.take(now, e)
	case is(b.bridges.session):
		b.takeFromBridges(now, e)
	case is(b.nameCheck.session):
		b.takeFromNameCheck(now, e)
	case is(b.session):
		if e.Peer != "" {
			b.reach(e.Peer)
		}
		if err := b.session.take(now, e, func(p packets.ControlPacket, whole bool) error { return b.takePacket(now, e, p, whole) }); err != nil {
			b.fail(now, err)
		}
	}
}

func (b *broker) takePacket(now clock.Time, e *Event, packet packets.ControlPacket, whole bool) error {
	switch p := packet.(type) {
	case *packets.ConnackPacket:
		b.failure, b.session.changed = nil, slices.DeleteFunc(slices.Sorted(maps.Keys(b.subscriptions)), func(filter string) bool { return !b.wants(filter) })
		b.lookout.marks, b.lookout.proven = nil, b.session.dating.after
		if b.client.rearranged = true; b.bridges.exist {
			b.noteChange(bridgeStates)
		}
		b.config.Changed(b.Broker, nil)
	case *packets.SubackPacket:
		return b.takeGrants(b.arrivalOf(now, e), b.session.answered(p.MessageID), p.ReturnCodes)
	case *packets.PingrespPacket:
		b.session.dating.pingBy(b.session.dating.askedAt.Add(b.pingEvery))
		b.lookout.answered(now, b.session.dating.after, b.subscriptions)
		if len(b.session.changed)+len(b.session.requests) == 0 {
			clear(b.left)
		}
		b.settle(b.arrivalOf(now, e))
		b.askForWhatIsMissing(now, e.Wall)
	case *packets.PublishPacket:
		filter, m := b.messageOf(now, e, p, whole)
		isBridges := b.bridges.note(now, p)
		if to := b.subscriptions[filter]; to != nil {
			b.deliver(filter, to, m)
		} else if len(b.left) == 0 && !isBridges {
			b.strays = true
			b.config.Unused(m.topic, ErrRenamed)
		}
	}
	return nil
}

// deliver lets any retained message pass, since that gives no value.
func (b *broker) deliver(filter string, to *subscription, m *message) {
	if to.mayBeAnothers = !b.isTrueName(m.topic) && !m.retained; to.mayBeAnothers {
		b.nameCheck.topic = cmp.Or(b.nameCheck.topic, m.topic)
		b.config.Unused(m.topic, errMayBeMounted)
		return
	}
	to.take(m)
	b.lookout.follow(filter, to, m)
}

func (b *broker) arrivalOf(now clock.Time, e *Event) arrival {
	return arrival{now: now, after: b.lookout.date(b.session.dating.after), by: e.At, wall: e.Wall.Add(maxSkew)}
}

func (b *broker) messageOf(now clock.Time, e *Event, p *packets.PublishPacket, whole bool) (filter string, _ *message) {
	topic := p.TopicName
	if b.subscriptions[topic] == nil {
		if len(b.left) == 0 {
			topic = cmp.Or(b.dotted[topic], topic)
		}
		if rest, renamed := strings.CutPrefix(topic, withoutDots(source.SparkplugPrefix)); renamed {
			topic = source.SparkplugPrefix + rest
		}
	}
	digest := crc32.Update(crc32.ChecksumIEEE([]byte(topic)), crc32.IEEETable, p.Payload)
	return filterMatching(topic), &message{topic: topic, payload: p.Payload, retained: p.Retain, tooLarge: !whole, digest: digest, arrival: b.arrivalOf(now, e)}
}

// isTrueName is false while a topic that was asked for may be another, with a mount point before it. Mosquitto 2.0.11 leaves those on.
func (b *broker) isTrueName(topic string) bool {
	if b.keepsNames {
		return true
	}
	for i := 1; i < len(topic); i++ {
		if b.subscriptions[topic[i:]] != nil || b.left[topic[i:]] {
			return false
		}
	}
	b.keepsNames = true
	return true
}

// withoutDots is a topic as RabbitMQ delivers it.
func withoutDots(topic string) string { return strings.ReplaceAll(topic, ".", "/") }

func (b *broker) settle(at arrival) {
	for s := b.session; len(s.settling) > 0 && at.after.Sub(s.settling[0].at) > retainedTakes; s.settling = s.settling[1:] {
		if to := b.subscriptions[s.settling[0].filter]; to != nil && to.grantedAt == s.settling[0].at {
			to.settle(at.now)
		}
	}
}

func (b *broker) takeGrants(at arrival, filters []string, codes []byte) error {
	if len(codes) != len(filters) {
		return errNotMQTT
	}
	b.session.dating.pingBy(at.now) // Births are asked for at the next answer.
	for i, filter := range filters {
		switch s := b.subscriptions[filter]; {
		case s == nil:
		case codes[i] < refusal:
			s.state, s.grantedAt, b.session.settling = granted, at.by, append(b.session.settling, grant{filter, at.by})
			s.granted(at)
		default:
			s.state, b.session.refused, b.session.refusedAt = refused, append(b.session.refused, filter), at.now
			s.interrupt(at.now, errRefused)
			b.config.Unused(filter, errRefused)
		}
	}
	return nil
}

func (b *broker) askForWhatIsMissing(now clock.Time, wall time.Time) {
	s, room := b.session, birthsPerPing
	if s.published = false; now.Sub(s.refusedAt) > askAgain {
		s.changed, s.refused = append(s.changed, s.refused...), nil
	}
	b.nodes = slices.DeleteFunc(b.nodes, func(to *subscription) bool { return len(to.listener.(*node).devices) == 0 })
	if b.Passive || !b.birthWouldCount(now) {
		return
	}
	for i, to := range b.nodes {
		if n := to.listener.(*node); to.state == granted && n.birthIsDue(now) {
			carrier := b.errand.carrier(now, s)
			if carrier == nil {
				return
			}
			carrier.publish(n.commands, n.births.ask(now, wall))
			if room--; b.errand.wasEnded && n.births.unanswered > 1 {
				room = 0 // It may be the forbidden one, and any that followed it would be lost.
			}
		}
		if room == 0 {
			b.nodes = slices.Concat(b.nodes[i+1:], b.nodes[:i+1]) // Otherwise silent nodes would take every turn.
			return
		}
	}
}

func (b *broker) fail(now clock.Time, cause error) {
	s := b.session
	if b.trial.session != nil {
		b.acquit(len(b.trial.suspects)) // The broker may allow only one connection.
	}
	if s.accepted {
		lost := fmt.Errorf("the connection to its broker was lost: %w", cause)
		for _, filter := range slices.Sorted(maps.Keys(b.subscriptions)) {
			b.subscriptions[filter].state = unanswered
			b.subscriptions[filter].interrupt(now, lost)
		}
		for _, filter := range s.mayHaveEndedIt() {
			b.bridges.exist = b.bridges.exist && filter != bridgeStates
			if b.wants(filter) && !errors.Is(cause, errSilent) {
				b.subscriptions[filter].suspect, b.trial.suspects = true, append(b.trial.suspects, filter)
			}
		}
		if now.Sub(s.acceptedAt) > longestRetry {
			b.retryIn = firstRetry
		}
	}
	b.errand.mainEnded(s, cause)
	b.restLookout(now)
	b.close()
	b.config.Changed(b.Broker, cause)
	b.failure, b.retryAt, b.retryIn = cause, now.Add(b.retryIn), min(2*b.retryIn, longestRetry)
}
