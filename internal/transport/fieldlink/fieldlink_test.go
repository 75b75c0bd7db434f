package fieldlink

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/transport/socket"
)

// recorder writes down what a hub tells its handler.
type recorder chan string

func (r recorder) LinkUp(link uint64)   { r <- fmt.Sprint("up ", link) }
func (r recorder) LinkDown(link uint64) { r <- fmt.Sprint("down ", link) }
func (r recorder) FromField(link uint64, up *wire.Up) {
	r <- fmt.Sprint("generation ", up.Generation, " on ", link)
}

func (r recorder) expect(t *testing.T, want string) {
	t.Helper()
	select {
	case got := <-r:
		if got != want {
			t.Fatalf("got %q, want %q", got, want)
		}
	case <-time.After(10 * time.Second):
		t.Fatalf("never got %q", want)
	}
}

func serve(t *testing.T, addr string, adjust ...func(*Hub)) (hub *Hub, events recorder, bound string, stop func()) {
	t.Helper()
	listener, err := socket.Listen(t.Context(), addr, socket.ResendInCrowds)
	testtool.Must(t, err)
	events = make(recorder, 100)
	hub = NewHub(events, nil)
	for _, change := range adjust {
		change(hub)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var served sync.WaitGroup
	served.Go(func() { hub.Serve(ctx, listener) })
	stop = func() { cancel(); served.Wait() }
	t.Cleanup(stop)
	return hub, events, listener.Addr().String(), stop
}

func roundTrip(t *testing.T, hub *Hub, events recorder, links *Links, generation uint64) {
	t.Helper()
	hub.Send(1, &wire.Down{Generation: generation})
	if in := <-links.Inbox(); in.Down.Generation != generation {
		t.Fatalf("got generation %d, want %d", in.Down.Generation, generation)
	}
	links.Send(0, &wire.Up{Generation: generation})
	events.expect(t, fmt.Sprint("generation ", generation, " on 1"))
}

func TestSilentConnectionsDoNotKeepAFieldProcessOut(t *testing.T) {
	_, events, addr, _ := serve(t, "127.0.0.1:0", func(h *Hub) { h.lobby.places = make(chan struct{}, 4) })
	for range 6 {
		conn := testtool.MustGet(new(net.Dialer).DialContext(t.Context(), "tcp", addr))
		t.Cleanup(func() { _ = conn.Close() })
	}
	Dial(t.Context(), []string{addr}, nil)
	events.expect(t, "up 7")
}

func TestLinkReturnsAfterServerRestart(t *testing.T) {
	hub, events, addr, stop := serve(t, "127.0.0.1:0")
	links := Dial(t.Context(), []string{addr}, nil)
	events.expect(t, "up 1")
	roundTrip(t, hub, events, links, 7)
	stop()
	events.expect(t, "down 1")
	if in := <-links.Inbox(); in.Down != nil {
		t.Fatalf("got %+v, want word that the link has closed", in.Down)
	}

	hub, events, _, _ = serve(t, addr)
	events.expect(t, "up 1")
	roundTrip(t, hub, events, links, 8)
	if links.Bytes() == 0 {
		t.Error("no bytes were counted")
	}
}

func TestMalformedMessageClosesOnlyItsLink(t *testing.T) {
	hub, events, addr, _ := serve(t, "127.0.0.1:0")
	links := Dial(t.Context(), []string{addr}, nil)
	events.expect(t, "up 1")
	for i, bad := range []string{"\x03abc", "\x00\x00", "\xff\xff\xff\xff\x7f", "\x03\x00\x00\x07"} {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", addr)
		testtool.Must(t, err)
		if _, err := io.WriteString(conn, string(preambleAt(wire.Supported()).encode())+bad); err != nil {
			t.Fatal(err)
		}
		events.expect(t, fmt.Sprint("up ", i+2))
		events.expect(t, fmt.Sprint("down ", i+2))
		_ = conn.Close()
	}
	roundTrip(t, hub, events, links, 7)
}

func TestOtherVersionIsRefusedByName(t *testing.T) {
	for preamble, refusal := range map[string]string{
		string(preambleAt(wire.Supported()).encode()): "", magic + "\x03": "version 3", magic + "\x0a": "version 10", "GET /": "not a Bracket field link",
		string(preamble{Levels: wire.Levels{Lowest: 98, Highest: 99}}.encode()): "works at levels 98 to 99",
		string(preamble{}.encode()):                                       "works at level 0",
		string(preamble{Levels: wire.Supported(), Partition: 3}.encode()): "names partition 3",
		magic + string(rune(version)) + "\xff\xff":                        "the limit is",
	} {
		ours, theirs := net.Pipe()
		sent := make(chan []byte)
		go func() { data, _ := io.ReadAll(theirs); sent <- data }()
		go func() { _, _ = io.WriteString(theirs, preamble) }()
		if _, err := greet(t.Context(), ours, preambleAt(wire.Supported())); (err == nil) != (refusal == "") || !strings.Contains(fmt.Sprint(err), refusal) {
			t.Errorf("%q: got %v", preamble, err)
		}
		_ = ours.Close()
		if got := string(<-sent); got != string(preambleAt(wire.Supported()).encode()) {
			t.Errorf("%q was answered with %q", preamble, got)
		}
	}
}

func TestStuckLinksKeepNoOtherWaiting(t *testing.T) {
	crew := &writers{most: 1}
	var last net.Conn
	for range 4 {
		ours, theirs := net.Pipe()
		newStream(t.Context(), ours, crew).send(func(_ *wire.Connection, to []byte) []byte { return append(to, "through"...) })
		last = theirs
	}
	if got, err := io.ReadAll(io.LimitReader(last, 7)); string(got) != "through" {
		t.Fatalf("got %q, %v", got, err)
	}
}

func TestSilentCallerHoldsNoTurn(t *testing.T) {
	turns := make(chan struct{}, 1)
	ours, theirs := net.Pipe()
	silent, read := takeTurns(ours, turns), make(chan error)
	go func() {
		_, err := silent.Read(make([]byte, 1))
		read <- err
	}()
	takeTurns(nil, turns).finish()
	_ = theirs.Close()
	if err := <-read; err == nil || len(turns) != 1 {
		t.Errorf("the read gave %v, and left %d turns taken", err, len(turns))
	}
}

func TestPingIsNotSentAgainUntilSomethingHasComeBack(t *testing.T) {
	hub, events, addr, _ := serve(t, "127.0.0.1:0")
	links := Dial(t.Context(), []string{addr}, nil)
	events.expect(t, "up 1")
	roundTrip(t, hub, events, links, 1)
	for generation, move := range []uint64{0, 0, 1} {
		links.Send(0, &wire.Up{Generation: uint64(generation), Move: move, Ping: true})
	}
	events.expect(t, "generation 0 on 1")
	events.expect(t, "generation 2 on 1")
	roundTrip(t, hub, events, links, 3)
	links.Send(0, &wire.Up{Generation: 4, Move: 1, Ping: true})
	events.expect(t, "generation 4 on 1")
}

func TestEachPartitionsPingIsSent(t *testing.T) {
	hub, events, addr, _ := serve(t, "127.0.0.1:0")
	links := Dial(t.Context(), []string{addr}, nil)
	events.expect(t, "up 1")
	roundTrip(t, hub, events, links, 1)
	for generation, partition := range []uint64{1, 2, 1, 3} {
		links.Send(0, &wire.Up{Generation: uint64(generation), Partition: partition, Ping: true})
	}
	events.expect(t, "generation 0 on 1")
	events.expect(t, "generation 1 on 1")
	events.expect(t, "generation 3 on 1")
}
