package mqtt

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.mqtt.golang/packets"

	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
)

const oddStep = 5 * time.Millisecond

// oddBroker has the habits of some real ones, and any number of connections. It ends one that asks for a private topic.
type oddBroker struct {
	*yard
	links    []*link
	retained map[string]string
	unmarked bool
	private  string
	// mount is left before each topic.
	mount string
	// Each link carries a message in so many steps, and its answers overtake those that wait.
	pace, steps int
}

type link struct {
	yard
	queue [][]byte
}

func newOddBroker(sources ...string) *oddBroker {
	b := &oddBroker{yard: newYard(), retained: map[string]string{}, pace: 1}
	b.Out = b
	b.Enrol(b.now, 0, specsOf(sources...))
	return b
}

func (b *oddBroker) Open(id uint64, _ source.Broker) {
	b.links = append(b.links, &link{yard: yard{Client: b.Client, connection: id, filters: map[string]bool{}}})
}

func (b *oddBroker) Close(id uint64) {
	b.links = slices.DeleteFunc(b.links, func(l *link) bool { return l.connection == id })
}

func (b *oddBroker) Send(id uint64, data []byte) {
	l := b.links[slices.IndexFunc(b.links, func(l *link) bool { return l.connection == id })]
	l.sent = append(l.sent, testtool.MustGet(packets.ReadPacket(bytes.NewReader(data))))
}

func (b *oddBroker) publish(topic, payload string) {
	for _, l := range b.links {
		if l.filters[topic] {
			l.queue = append(l.queue, publication(b.mount+strings.ReplaceAll(topic, ".", "/"), []byte(payload)))
		}
	}
}

func (b *oddBroker) run(d time.Duration) {
	for range d / oddStep {
		b.now, b.steps = b.now.Add(oddStep), b.steps+1
		b.Tick(b.now)
		for _, l := range slices.Clone(b.links) {
			if l.now = b.now; !l.opened {
				l.opened = true
				l.tell(Opened, nil)
			}
			for ; len(l.sent) > 0; l.sent = l.sent[1:] {
				b.serve(l, l.sent[0])
			}
			if len(l.queue) > 0 && b.steps%b.pace == 0 {
				l.tell(Received, l.queue[0])
				l.queue = l.queue[1:]
			}
		}
	}
}

func (b *oddBroker) serve(l *link, request packets.ControlPacket) {
	if r, publishes := request.(*packets.PublishPacket); publishes && r.TopicName == b.private {
		b.Take(b.now, &Event{Kind: Closed, Connection: l.connection, Err: io.EOF})
	} else if publishes && slices.Contains(b.links, l) {
		b.rebirths++
	}
	if r, subscribes := request.(*packets.SubscribePacket); subscribes {
		for _, topic := range r.Topics {
			if payload, kept := b.retained[topic]; topic == b.private {
				b.Take(b.now, &Event{Kind: Closed, Connection: l.connection, Err: io.EOF})
			} else if stored := publication(topic, []byte(payload)); kept {
				if l.queue = append(l.queue, stored); !b.unmarked {
					stored[0] |= 1
				}
			}
		}
	}
	l.tell(Received, l.answer(request))
}

func (b *oddBroker) expect(t *testing.T, text, want string) {
	t.Helper()
	if b.run(time.Second); !strings.Contains(b.shown(text), want) {
		t.Errorf("%s has %s, want %s", text, b.shown(text), want)
	}
	clear(b.values)
}

func TestRetainedMessageWithNoMarkGivesNoValue(t *testing.T) {
	b := newOddBroker("mqtt://b/t")
	b.retained["t"], b.unmarked = "10", true
	b.run(time.Second)
	b.expect(t, "mqtt://b/t", "nothing")
	b.publish("t", "10")
	b.expect(t, "mqtt://b/t", "10 of")
}

func TestMessageAfterASilenceCountsUnlessABridgeMayHaveRetainedIt(t *testing.T) {
	for retained, want := range map[string]string{"10": "nothing", "offline": "10 of", "": "10 of"} {
		b := newOddBroker("mqtt://b/t")
		if b.run(10 * time.Second); retained != "" {
			b.retained["t"] = retained
		}
		for range 2 {
			b.publish("t", "10")
			b.expect(t, "mqtt://b/t", want)
			b.run(10 * time.Second)
		}
		b.publish("t", "20")
		b.expect(t, "mqtt://b/t", "20 of")
	}
}

func TestBacklogThatPingsOvertakeCountsInAges(t *testing.T) {
	b := newOddBroker("mqtt://b/t")
	b.run(2 * time.Second)
	for _, pace := range []int{1, 6, 1} {
		var dated time.Duration
		b.pace = pace
		for range 3000 {
			b.publish("t", fmt.Sprint(int64(b.now)))
			b.run(2 * oddStep)
			v := b.values[source.FedOf("mqtt://b/t").Address()]
			if dated = v.After.Add(-v.Age).Sub(0); dated-time.Duration(v.Number) > markEvery {
				t.Fatalf("a value of %v is dated %v", time.Duration(v.Number), dated)
			}
		}
		if pace == 1 && b.now.Sub(0)-dated > 300*time.Millisecond {
			t.Errorf("on a quick link, a value seems %v old", b.now.Sub(0)-dated)
		}
	}
}

func TestMarkThatIsLostAgesValuesOnlyBriefly(t *testing.T) {
	for _, varying := range []int{0, 1} {
		b := newOddBroker("mqtt://b/t")
		b.run(2 * time.Second)
		for i := range 2000 {
			if b.publish("t", fmt.Sprint(min(i, 200)+varying*i)); 100 < i && i < 200 {
				b.links[0].queue = [][]byte{publication("t", []byte("-1"))}
			}
			b.run(2 * oddStep)
		}
		if v := b.values[source.FedOf("mqtt://b/t").Address()]; b.now.Sub(v.After) > 300*time.Millisecond {
			t.Errorf("a value seems %v old", b.now.Sub(v.After))
		}
	}
}

func TestForbiddenTopicCostsNoOtherAndReturnsOnceAllowed(t *testing.T) {
	b := newOddBroker("mqtt://b/1.8.0", "mqtt://b/private", "mqtt://b/z")
	b.private = "private"
	b.run(6 * time.Second)
	for range 15 {
		for _, topic := range []string{"1.8.0", "z"} {
			b.publish(topic, "1")
			b.expect(t, "mqtt://b/"+topic, "1 of")
		}
	}
	if _, cause := b.Why(source.FedOf("mqtt://b/private").(source.Published)); !errors.Is(cause, errRefused) {
		t.Errorf("the cause is %v", cause)
	}
	b.private = ""
	b.run(askAgain + time.Second)
	b.publish("private", "1")
	b.expect(t, "mqtt://b/private", "1 of")
}

func TestForbiddenRequestForABirthEndsOnlyOneConnection(t *testing.T) {
	b := newOddBroker(strings.Replace(metricSource, "/n?", "/a?", 1)+"m", metricSource+"m")
	b.private = "spBv1.0/g/NCMD/a"
	if b.run(time.Minute); b.links[0].connection != 2 || b.rebirths < 3 {
		t.Errorf("it is on connection %d, and the other node was asked %d times", b.links[0].connection, b.rebirths)
	}
}

func TestSilentNodesLeaveATurnForOthers(t *testing.T) {
	y := newYard()
	specs := make([]wire.Spec, 8*birthsPerPing)
	for i := range specs {
		specs[i] = wire.Spec{Source: fmt.Sprintf("sparkplug://b/g/%d?deadband=0&heartbeat_ms=180000&metric=m", i), Period: time.Minute}
	}
	y.Enrol(y.now, 0, specs)
	y.pass(time.Minute)
	if slices.ContainsFunc(y.brokers[0].nodes, func(s *subscription) bool { return s.listener.(*node).births.gap == 0 }) {
		t.Error("a node was never asked for a birth")
	}
}

// Mosquitto 2.0.11 leaves a listener's mount point on the topics that it delivers.
func TestTopicThatMayBeAnothersUnderAMountPointWaitsForOneThatIsNot(t *testing.T) {
	y := newYard("mqtt://b/u", "mqtt://b/a/u")
	if y.tell(Received, publication("a/u", []byte("200"))); y.shown("mqtt://b/a/u") != "nothing" {
		t.Errorf("it gave %s", y.shown("mqtt://b/a/u"))
	}
	if y.tell(Received, append(publication("u", []byte("200")), publication("a/u", []byte("300"))...)); y.shown("mqtt://b/a/u") != "300 of 0s" {
		t.Errorf("once the broker had kept a name, it gave %s", y.shown("mqtt://b/a/u"))
	}
}

func TestTopicThatEndsLikeASilentOneIsReadUnlessItIsThatOneBehindAMountPoint(t *testing.T) {
	for _, c := range []struct{ mount, published, want string }{{"", "a/u", "200"}, {"a/", "u", "nothing"}, {"a/", "u a/u", "nothing"}} {
		b := newOddBroker("mqtt://b/u", "mqtt://b/a/u")
		b.mount = c.mount
		for range 10 {
			b.run(time.Second)
			for topic := range strings.FieldsSeq(c.published) {
				b.publish(topic, "200")
			}
		}
		if b.expect(t, "mqtt://b/a/u", c.want); c.mount == "" && len(b.links) > 1 {
			t.Errorf("it keeps %d connections", len(b.links))
		}
	}
}
