package mqtt

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.mqtt.golang/packets"

	"halden.example/bracket/internal/field/feed"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/testkit/testtool"
)

// host has several brokers at one IP address. The first letter of a name says which it leads to.
// Broker o keeps only its newest connection, r refuses a second, and l any after the first two. Broker s never greets those. Each far name has its own address.
type host struct {
	*yard
	guests []*guest
	// names is what each source's broker is known as, and subscribedAs what it was when the source last subscribed.
	names, subscribedAs map[string]feed.Identity
	dialled             int
	// full is a broker that takes no more connections.
	full byte
}

type guest struct {
	yard
	address, client string
}

func (g *guest) peer() string {
	name, port, _ := strings.Cut(g.address, ":")
	if strings.HasSuffix(name, ".far") {
		return fmt.Sprintf("192.0.%d.%d:%s", name[0], name[1], port)
	}
	return []string{"127.0.0.1:", "[::1]:"}[len(name)%2] + port
}

func newHost() *host {
	h := &host{yard: newYard(), names: map[string]feed.Identity{}, subscribedAs: map[string]feed.Identity{}}
	h.Out, h.Identified = h, func(b source.Broker, as feed.Identity) { h.names[b.Address] = as }
	return h
}

func (h *host) Open(id uint64, to source.Broker) {
	h.guests, h.dialled = append(h.guests, &guest{yard: yard{Client: h.Client, connection: id, filters: map[string]bool{}}, address: to.Address}), h.dialled+1
}

func (h *host) Close(id uint64) {
	h.guests = slices.DeleteFunc(h.guests, func(g *guest) bool { return g.connection == id })
}

func (h *host) Send(id uint64, data []byte) {
	g := h.guests[slices.IndexFunc(h.guests, func(g *guest) bool { return g.connection == id })]
	g.sent = append(g.sent, testtool.MustGet(packets.ReadPacket(bytes.NewReader(data))))
}

func (h *host) end(g *guest) {
	h.Take(h.now, &Event{Kind: Closed, Connection: g.connection, Err: io.EOF})
}

func (h *host) read(sources string) {
	var texts []string
	for text := range strings.SplitSeq(sources, " ") {
		texts = append(texts, "mqtt://"+text)
	}
	h.Enrol(h.now, 0, specsOf(texts...))
}

func (h *host) run(d time.Duration) {
	for range d / oddStep {
		h.now = h.now.Add(oddStep)
		h.Tick(h.now)
		for _, g := range slices.Clone(h.guests) {
			if g.now = h.now; !g.opened {
				g.opened = true
				h.Take(h.now, &Event{Kind: Opened, Connection: g.connection, Peer: g.peer()})
			}
			for ; len(g.sent) > 0; g.sent = g.sent[1:] {
				h.serve(g, g.sent[0])
			}
		}
	}
}

func (h *host) serve(g *guest, request packets.ControlPacket) {
	switch r := request.(type) {
	case *packets.ConnectPacket:
		if g.address[0] == 's' && g.connection > 2 {
			return
		}
		for _, other := range slices.Clone(h.guests) {
			switch broker := g.address[0]; {
			case other.client == "" || other.address[0] != broker:
			case broker == 'r', broker == h.full, broker == 'l' && g.connection > 2:
				h.end(g)
			case broker == 'o' || other.client == r.ClientIdentifier:
				h.end(other)
			}
		}
		g.client = r.ClientIdentifier
	case *packets.SubscribePacket:
		h.subscribedAs[g.address] = h.names[g.address]
	}
	g.tell(Received, g.answer(request))
}

// count is how many connections read topic t, and how many brokers those are taken for.
func (h *host) count() string {
	readers, brokers := 0, map[string]bool{}
	for _, g := range h.guests {
		if g.filters["t"] {
			readers, brokers[h.names[g.address].Name] = readers+1, true
		}
	}
	return fmt.Sprint(readers, " at ", len(brokers))
}

func TestNamesOfOneBrokerAreFoundBeforeTheySubscribe(t *testing.T) {
	for sources, want := range map[string]string{
		"a/t a2/t":                             "2 at 1",
		"a/t b/t":                              "2 at 2",
		"a/t a/t?security=none":                "2 at 1",
		"a/t?security=none a2/t?security=none": "2 at 1",
		"a/t a2/t?user=u a2/t?user=v":          "3 at 1",
		"a/t b/t a2/t c/t b2/t a3:1/t":         "6 at 3",
		"a/t r/t a2/t":                         "3 at 2",
		"a/t o/t a2/t":                         "3 at 2",
	} {
		h := newHost()
		h.read(sources)
		if h.run(5 * time.Second); h.count() != want || fmt.Sprint(h.subscribedAs) != fmt.Sprint(h.names) {
			t.Errorf("%s are %s, want %s; they subscribed as %v", sources, h.count(), want, h.subscribedAs)
		}
		h.dialled = 0
		if h.run(time.Minute); h.dialled > 0 || len(h.guests) != len(strings.Fields(sources)) {
			t.Errorf("%s made %d more connections, and keep %d", sources, h.dialled, len(h.guests))
		}
	}
}

func TestRollIsCalledOnlyOnceBrokersShareATopic(t *testing.T) {
	h := newHost()
	h.read("a/t a2/u")
	if h.run(5 * time.Second); h.dialled != 2 {
		t.Errorf("%d connections were made", h.dialled)
	}
	h.read("a/t a2/u a2/t")
	if h.run(2 * time.Second); h.count() != "2 at 1" {
		t.Errorf("they are %s", h.count())
	}
	h.read("a/t a2/t a/x?user=u a2/y?user=u")
	if h.run(2 * time.Second); h.count() != "2 at 1" {
		t.Errorf("with another user, they are %s", h.count())
	}
}

func TestRestartDuringARollCallChangesNoVerdict(t *testing.T) {
	for at := oddStep; at < 2*time.Second; at += 7 * oddStep {
		for _, restarted := range []byte("ab") {
			h := newHost()
			h.read("a/t b/t a2/t")
			h.run(at)
			for _, g := range slices.Backward(slices.Clone(h.guests)) {
				if g.address[0] == restarted {
					h.end(g)
					h.run(oddStep)
				}
			}
			if h.run(5 * time.Second); h.count() != "3 at 2" {
				t.Fatalf("after a restart of %c at %v, they are %s", restarted, at, h.count())
			}
		}
	}
}

func TestRollCallHoldsUpOnlyTheTopicsInCommon(t *testing.T) {
	h := newHost()
	h.read("a/t a/u a2/u a3/u a4/u a5/u")
	if h.run(subscribeAfter + oustingTakes); len(h.namesakes) == 0 || h.count() != "1 at 1" || h.guests[0].filters["u"] {
		t.Errorf("the first broker has the topics %v", h.guests[0].filters)
	}
}

func TestStuckBrokerAtAnotherAddressHoldsUpNobody(t *testing.T) {
	h := newHost()
	h.read("s.far/t a/t b/t")
	if h.run(2 * time.Second); h.count() != "3 at 3" {
		t.Errorf("they are %s", h.count())
	}
}

func TestBrokerAtAnotherAddressSplitsNoProvenPair(t *testing.T) {
	if got := joinFullPair("b.far/t"); got != "3 at 2" {
		t.Errorf("they are %s", got)
	}
}

// joinFullPair adds a source once two names have proven to be one broker, and that has filled up.
func joinFullPair(text string) (count string) {
	h := newHost()
	h.read("a/t a2/t")
	h.run(5 * time.Second)
	h.full = 'a'
	h.read("a/t a2/t " + text)
	h.run(10 * time.Second)
	return h.count()
}

func TestBrokerThatTakesNoSpareConnectionOustsNobody(t *testing.T) {
	h := newHost()
	h.read("a/t r/t")
	h.run(oustingTakes * 3 / 2)
	h.end(h.guests[2])
	if h.run(5 * time.Second); h.count() != "2 at 2" {
		t.Errorf("after a spare connection broke, they are %s", h.count())
	}
}

func (h *host) unanswered() (names []string) {
	for address, as := range h.names {
		if !as.Answered {
			names = append(names, strings.TrimSuffix(address, ":8883"))
		}
	}
	slices.Sort(names)
	return names
}

func TestBrokerThatAnswersNoRollCallMayBeAnyAtItsAddress(t *testing.T) {
	for sources, want := range map[string]string{"a/t b/t": "[]", "l/t l2/t": "[l l2]", "a/t r/t": "[r]", "a/t o/t b/t": "[o]"} {
		h := newHost()
		h.read(sources)
		if h.run(30 * time.Second); fmt.Sprint(h.unanswered()) != want {
			t.Errorf("of %s, %v did not answer, want %s", sources, h.unanswered(), want)
		}
	}
}

func TestBrokerThatWasFullIsCalledAgain(t *testing.T) {
	h := newHost()
	h.read("a/t a2/t")
	h.run(5 * time.Second)
	h.full = 'a'
	h.read("a/t a2/t b/t")
	if h.run(10 * time.Second); fmt.Sprint(h.unanswered()) != "[a a2]" {
		t.Errorf("while it was full, %v did not answer", h.unanswered())
	}
	h.full = 0
	if h.run(recallAfter); h.unanswered() != nil || h.count() != "3 at 2" {
		t.Errorf("they are %s, and %v did not answer", h.count(), h.unanswered())
	}
}

func TestOwnBrokerIsSparedTheRollCall(t *testing.T) {
	h := newHost()
	h.read("a/t o/t\town_broker")
	if h.run(5 * time.Second); h.dialled != 2 || h.count() != "2 at 2" {
		t.Errorf("they are %s, after %d connections", h.count(), h.dialled)
	}
}
