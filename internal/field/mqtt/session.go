package mqtt

import (
	"bytes"

	"github.com/eclipse/paho.mqtt.golang/packets"

	"halden.example/bracket/internal/clock"
)

const (
	keepAliveSeconds                = 60
	filtersPerRequest, openRequests = 100, 8
)

// session is one connection, and all that is sent on it.
type session struct {
	id       uint64
	out      Outlet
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
}

func (s *session) send(p packets.ControlPacket) {
	var data bytes.Buffer
	if err := p.Write(&data); err != nil {
		panic(err) // Package source lets no text pass that MQTT cannot carry.
	}
	s.out.Send(s.id, data.Bytes())
}

func (s *session) connect(now clock.Time, name, user string, password []byte) {
	s.dating = newDating(now)
	s.send(&packets.ConnectPacket{
		FixedHeader: packets.FixedHeader{MessageType: packets.Connect}, ProtocolName: "MQTT", ProtocolVersion: 4,
		CleanSession: true, Keepalive: keepAliveSeconds, ClientIdentifier: name,
		UsernameFlag: user != "", Username: user, PasswordFlag: len(password) > 0, Password: password,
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
