package mqtt

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/eclipse/paho.mqtt.golang/packets"

	"halden.example/bracket/internal/model/clock"
)

const (
	keepAliveSeconds                = 60
	filtersPerRequest, openRequests = 100, 8
)

// session is one connection, and all that is sent on it.
type session struct {
	id         uint64
	out        Outlet
	name, user string
	// wait is how long its broker may be silent while it owes an answer.
	wait     time.Duration
	frames   frames
	dating   dating
	accepted bool
	// All that came before heard has been taken. The last of it came at spokeAt.
	acceptedAt, heard, spokeAt clock.Time

	// changed is the filters that the broker has yet to be told of, and requests those that it has yet to answer for.
	changed     []string
	requests    map[uint16][]string
	lastRequest uint16
	refused     []string
	refusedAt   clock.Time
	// published says that it has done so since the last answer to a ping.
	published bool
	// settling has the filters whose retained messages may yet come, oldest first.
	settling []grant
}

type grant struct {
	filter string
	at     clock.Time
}

// take keeps the connection up, and visits each packet. An error ends the connection.
func (s *session) take(now clock.Time, e *Event, visit func(p packets.ControlPacket, whole bool) error) error {
	switch e.Kind {
	case Opened:
		s.connect(now, e.Data)
	case Received:
		s.spokeAt = e.At
		return s.frames.cut(e.Data, func(p packets.ControlPacket, whole bool) error {
			if err := s.takePacket(e.At, p); err != nil {
				return err
			}
			return visit(p, whole)
		})
	case Drained:
		if s.heard = e.At; s.dating.awaited && e.At.Sub(max(s.dating.askedAt, s.spokeAt)) > s.wait {
			return errSilent
		}
	case Closed:
	}
	return e.Err
}

func (s *session) takePacket(at clock.Time, packet packets.ControlPacket) error {
	if _, greets := packet.(*packets.ConnackPacket); greets == s.accepted {
		return errNotMQTT
	}
	switch p := packet.(type) {
	case *packets.ConnackPacket:
		return s.takeGreeting(at, p.ReturnCode)
	case *packets.UnsubackPacket:
		s.answered(p.MessageID)
	case *packets.PingrespPacket:
		if !s.dating.awaited {
			return errNotMQTT
		}
		s.dating.answered(at, longestPingGap)
	case *packets.SubackPacket, *packets.PublishPacket:
	default:
		return errNotMQTT
	}
	return nil
}

func (s *session) takeGreeting(at clock.Time, code byte) error {
	switch code {
	case packets.Accepted:
	case packets.ErrRefusedBadUsernameOrPassword, packets.ErrRefusedNotAuthorised:
		return errors.New("the broker refuses the login; check the source's user, and its password in the device folder")
	default:
		return fmt.Errorf("the broker answers with code %d (%s)", code, packets.ConnackReturnCodes[code])
	}
	s.accepted, s.acceptedAt, s.heard = true, at, at
	s.dating.greeted(at)
	return nil
}

// mayHaveEndedIt returns the filters that the broker has not answered for, or has refused with no answer to a later ping.
func (s *session) mayHaveEndedIt() (filters []string) {
	if s.refusedAt >= s.dating.answeredAsOf {
		filters = s.refused
	}
	for _, id := range slices.Sorted(maps.Keys(s.requests)) {
		filters = append(filters, s.requests[id]...)
	}
	return filters
}

func (s *session) send(p packets.ControlPacket) {
	var data bytes.Buffer
	if err := p.Write(&data); err != nil {
		panic(err) // Package source lets no text pass that MQTT cannot carry.
	}
	s.out.Send(s.id, data.Bytes())
}

func (s *session) connect(now clock.Time, password []byte) {
	s.dating = newDating(now)
	s.send(&packets.ConnectPacket{
		FixedHeader: packets.FixedHeader{MessageType: packets.Connect}, ProtocolName: "MQTT", ProtocolVersion: 4,
		CleanSession: true, Keepalive: keepAliveSeconds, ClientIdentifier: s.name,
		UsernameFlag: s.user != "", Username: s.user, PasswordFlag: len(password) > 0, Password: password,
	})
}

func (s *session) publish(topic string, payload []byte) {
	s.send(&packets.PublishPacket{FixedHeader: packets.FixedHeader{MessageType: packets.Publish}, TopicName: topic, Payload: payload})
}

func (s *session) ping(now clock.Time) (next clock.Time) {
	switch d := &s.dating; {
	case d.awaited:
	case now < d.due:
		return d.due
	default:
		d.awaited, d.askedAt = true, now
		s.send(packets.NewControlPacket(packets.Pingreq))
	}
	return clock.Never
}

func (s *session) sendChanges(wanted func(filter string) bool) {
	for len(s.changed) > 0 && len(s.requests) < openRequests {
		n, subscribes := 1, wanted(s.changed[0])
		for n < min(len(s.changed), filtersPerRequest) && wanted(s.changed[n]) == subscribes {
			n++
		}
		id, filters := max(1, s.lastRequest+1), s.changed[:n]
		s.lastRequest, s.requests[id], s.changed = id, filters, s.changed[n:]
		if subscribes {
			s.send(&packets.SubscribePacket{FixedHeader: packets.FixedHeader{MessageType: packets.Subscribe, Qos: 1}, MessageID: id, Topics: filters, Qoss: make([]byte, n)})
		} else {
			s.send(&packets.UnsubscribePacket{FixedHeader: packets.FixedHeader{MessageType: packets.Unsubscribe, Qos: 1}, MessageID: id, Topics: filters})
		}
	}
}

func (s *session) answered(request uint16) (filters []string) {
	filters = s.requests[request]
	delete(s.requests, request)
	return filters
}
