package mqtt

import (
	"time"

	"github.com/eclipse/paho.mqtt.golang/packets"

	"halden.example/bracket/internal/model/clock"
)

// nameCheckRest follows a check that proved nothing, since the broker may allow only one connection.
const nameCheckRest = time.Minute

// nameCheck settles whether a topic is another's behind a mount point, while no other topic has had a message.
// It asks for that topic alone, so whatever comes is that topic's, under the name that the broker gives it.
type nameCheck struct {
	aside
	// topic is empty unless one is in doubt.
	topic string
}

func (b *broker) tickNameCheck(now clock.Time) {
	c := &b.nameCheck
	if c.topic == "" || b.keepsNames || b.subscriptions[filterMatching(c.topic)] == nil {
		c.topic = ""
		c.close()
		return
	}
	c.need(now)
	c.tick(now, b.dial, func(string) bool { return true })
}

func (b *broker) takeFromNameCheck(now clock.Time, e *Event) {
	c, renamed := &b.nameCheck, false
	err := c.session.take(now, e, func(packet packets.ControlPacket, _ bool) error {
		switch p := packet.(type) {
		case *packets.ConnackPacket:
			c.session.changed = []string{c.topic}
		case *packets.PublishPacket:
			renamed = withoutDots(p.TopicName) != withoutDots(c.topic)
			b.keepsNames = b.keepsNames || !renamed
		}
		return nil
	})
	if err != nil || renamed {
		c.topic, c.restUntil = "", now.Add(nameCheckRest)
		c.close()
	}
}
