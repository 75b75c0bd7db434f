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

	"halden.example/bracket/internal/lab/testtool"
	"halden.example/bracket/internal/wire"
)

// recorder writes down what a hub tells its handler.
type recorder chan string

func (r recorder) LinkUp(link uint64)   { r <- fmt.Sprint("up ", link) }
func (r recorder) LinkDown(link uint64) { r <- fmt.Sprint("down ", link) }
func (r recorder) FromField(link uint64, up *wire.Up) {
	r <- fmt.Sprint("session ", up.Session, " on ", link)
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

func serve(t *testing.T, addr string) (hub *Hub, events recorder, bound string, stop func()) {
	t.Helper()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", addr)
	testtool.Must(t, err)
	events = make(recorder, 100)
	hub = NewHub(events, nil)
	ctx, cancel := context.WithCancel(t.Context())
	var served sync.WaitGroup
	served.Go(func() { hub.Serve(ctx, listener) })
	stop = func() { cancel(); served.Wait() }
	t.Cleanup(stop)
	return hub, events, listener.Addr().String(), stop
}

func roundTrip(t *testing.T, hub *Hub, events recorder, links *Links, session uint64) {
	t.Helper()
	hub.Send(1, &wire.Down{Session: session})
	if in := <-links.Inbox(); in.Down.Session != session {
		t.Fatalf("got session %d, want %d", in.Down.Session, session)
	}
	links.Send(0, &wire.Up{Session: session})
	events.expect(t, fmt.Sprint("session ", session, " on 1"))
}

func TestLinkReturnsAfterServerRestart(t *testing.T) {
	hub, events, addr, stop := serve(t, "127.0.0.1:0")
	links := Dial(t.Context(), []string{addr}, nil)
	events.expect(t, "up 1")
	roundTrip(t, hub, events, links, 7)
	stop()
	events.expect(t, "down 1")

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
	for i, bad := range []string{"\x00\x00\x00\x03abc", "\xff\xff\xff\xff", "\x00\x00\x00\x05\x93\x01\xc2\x90!"} {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", addr)
		testtool.Must(t, err)
		if _, err := io.WriteString(conn, magic+"\x01"+bad); err != nil {
			t.Fatal(err)
		}
		events.expect(t, fmt.Sprint("up ", i+2))
		events.expect(t, fmt.Sprint("down ", i+2))
		_ = conn.Close()
	}
	roundTrip(t, hub, events, links, 7)
}

func TestServerSpeaksAnOlderVersionAndAnyOtherMismatchIsRefusedByName(t *testing.T) {
	for name, c := range map[string]struct {
		exchange      func(net.Conn) (byte, error)
		theirs, sends byte
		refusal       string
	}{
		"an older caller": {asServer, 1, 1, ""},
		"a newer caller":  {asServer, 9, version, "version 9"},
		"an older server": {asCaller, 1, version, "version 1"},
	} {
		ours, theirs := net.Pipe()
		sent := make(chan []byte)
		go func() { data, _ := io.ReadAll(theirs); sent <- data }()
		go func() { _, _ = theirs.Write(append([]byte(magic), c.theirs)) }()
		if _, err := greet(t.Context(), ours, c.exchange); (err == nil) != (c.refusal == "") || !strings.Contains(fmt.Sprint(err), c.refusal) {
			t.Errorf("%s: got %v", name, err)
		}
		_ = ours.Close()
		if got := string(<-sent); got != magic+string(c.sends) {
			t.Errorf("%s was sent %q", name, got)
		}
	}
}

func TestProcessOfVersion2ExchangesItsShorterMessages(t *testing.T) {
	hub, events, addr, _ := serve(t, "127.0.0.1:0")
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", addr)
	testtool.Must(t, err)
	defer func() { _ = conn.Close() }()
	_, err = io.WriteString(conn, magic+"\x02"+"\x00\x00\x00\x05\x94\x07\x00\xc3\x90")
	testtool.Must(t, err)
	events.expect(t, "up 1")
	events.expect(t, "session 7 on 1")

	hub.Send(1, &wire.Down{Session: 8, Key: 9, Number: 1, Keep: 2})
	_, err = readPreamble(conn)
	testtool.Must(t, err)
	var got wire.DownV2
	if err := readMessage(conn, func(data []byte) error { return decode(data, &got) }); err != nil || got.Session != 8 || got.Key != 9 {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestStuckLinksKeepNoOtherWaiting(t *testing.T) {
	crew := &writers{spare: 1}
	var last net.Conn
	for range 4 {
		ours, theirs := net.Pipe()
		newStream(t.Context(), ours, crew).send(&wire.Down{Session: 7})
		last = theirs
	}
	var got wire.Down
	if err := readMessage(last, func(data []byte) error { return decode(data, &got) }); err != nil || got.Session != 7 {
		t.Fatalf("got %+v, %v", got, err)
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
