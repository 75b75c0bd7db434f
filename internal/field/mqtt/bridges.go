package mqtt

import (
	"strings"
	"time"

	"github.com/eclipse/paho.mqtt.golang/packets"

	"halden.example/bracket/internal/model/clock"
)

const (
	// Mosquitto's bridges retain a 1 here as they connect, and then send their stored messages within copiesTake.
	bridgePrefix, bridgeSuffix = "$SYS/broker/connection/", "/state"
	bridgeStates               = bridgePrefix + "+" + bridgeSuffix
	copiesTake                 = 3 * time.Second
	// A broker that has shown no bridge is not asked again for bridgesRest, since it may allow only one connection.
	bridgesRest = time.Hour
)

// bridges follows those of a broker, once a message has looked like a bridge's copy.
// It first asks aside, since some brokers end a connection for that. If there are any, the main connection follows them, in order with their messages.
type bridges struct {
	aside
	exist                bool
	askFrom, copiesUntil clock.Time
}

func newBridges() bridges {
	return bridges{aside: newAside(), askFrom: -clock.Never, copiesUntil: -clock.Never}
}

func (w *bridges) lookFor(now clock.Time) {
	if !w.exist && now >= w.askFrom {
		w.askFrom = now.Add(bridgesRest)
		w.need(now)
	}
}

// note reports whether a message is the state of one.
func (w *bridges) note(now clock.Time, p *packets.PublishPacket) bool {
	isState := strings.HasPrefix(p.TopicName, bridgePrefix) && strings.HasSuffix(p.TopicName, bridgeSuffix)
	if isState && !p.Retain && string(p.Payload) == "1" {
		w.copiesUntil = now.Add(copiesTake)
	}
	return isState
}

func (b *broker) takeFromBridges(now clock.Time, e *Event) {
	w := &b.bridges
	err := w.session.take(now, e, func(packet packets.ControlPacket, _ bool) error {
		switch p := packet.(type) {
		case *packets.ConnackPacket:
			w.session.changed = []string{bridgeStates}
		case *packets.PublishPacket:
			w.exist = w.note(now, p) || w.exist
		}
		return nil
	})
	if w.exist {
		b.noteChange(bridgeStates)
	}
	if err != nil || w.exist {
		w.close()
	}
}
