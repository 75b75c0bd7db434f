package fieldlink

import (
	"bufio"
	"bytes"
	"net"
	"strings"
	"testing"

	"github.com/tinylib/msgp/msgp"

	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/linktest"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestMessagesPassBetweenReleases(t *testing.T) {
	linktest.Check(t, new(preamble), new(Witness), new(Share))
}

// laterOpening is from a process with more levels, more in its preamble and its witness, and another kind of notice.
func laterOpening() []byte {
	body := linktest.Grown(&preamble{Levels: wire.Levels{Lowest: wire.Supported().Highest, Highest: 99}})
	opening := append(append([]byte(magic), version, 0, byte(len(body))), body...)
	opening = appendNotice(opening, 200, msgp.Raw("later"))
	return appendNotice(opening, witnessNotice, msgp.Raw(linktest.Grown(&Witness{Serial: 5})))
}

func TestProcessOfALaterReleaseIsServed(t *testing.T) {
	shown := make(chan *Witness, 1)
	_, events, addr, _ := serve(t, "127.0.0.1:0", func(h *Hub) { h.OnWitness(func(w *Witness) bool { shown <- w; return true }) })
	conn := testtool.MustGet(new(net.Dialer).DialContext(t.Context(), "tcp", addr))
	defer conn.Close()
	testtool.MustGet(conn.Write(wire.NewConnection().Up.AppendUp(laterOpening(), &wire.Up{Generation: 7})))
	events.expect(t, "up 1")
	events.expect(t, "generation 7 on 1")
	if w := <-shown; w == nil || w.Serial != 5 {
		t.Errorf("its witness was read as %+v", w)
	}
}

func TestFramingNeverChanges(t *testing.T) {
	if got := string(appendNotice(nil, witnessNotice, msgp.Raw("body"))); got != "\x00\x05\x01body" {
		t.Errorf("a notice is written as %q", got)
	}
	const first = "BRKF\x09\x00\x05\x92\x92\x01\x01\x00"
	if got, err := readPreamble(bytes.NewBufferString(first)); err != nil || got != (preamble{Levels: wire.Levels{Lowest: 1, Highest: 1}}) {
		t.Errorf("the first preamble with levels is read as %+v, %v", got, err)
	}
}

func FuzzOpening(f *testing.F) {
	f.Add(preambleAt(wire.Supported()).encode())
	f.Add(laterOpening())
	f.Fuzz(func(t *testing.T, opening []byte) {
		in := bufio.NewReader(bytes.NewReader(opening))
		p, err := readPreamble(in)
		if err != nil {
			return
		}
		if again, err := readPreamble(bytes.NewReader(p.encode())); err != nil || again != p {
			t.Errorf("%+v became %+v, with %v", p, again, err)
		}
		receive := notices{witnessNotice: witnessReader(func(*Witness) error { return nil })}.before(func(data []byte) error {
			if len(data) == 0 {
				t.Error("the announcement of a notice was passed on")
			}
			return nil
		})
		for err == nil {
			err = readMessage(in, receive)
		}
	})
}

func TestRaisedLevelClosesTheLinksThatLackItAndRefusesThemByName(t *testing.T) {
	hub, events, addr, _ := serve(t, "127.0.0.1:0")
	Dial(t.Context(), []string{addr}, nil)
	events.expect(t, "up 1")
	hub.Level.Store(99)
	events.expect(t, "down 1")
	conn := testtool.MustGet(new(net.Dialer).DialContext(t.Context(), "tcp", addr))
	defer conn.Close()
	if _, err := greet(t.Context(), conn, preambleAt(wire.Supported())); err == nil || !strings.Contains(err.Error(), "99") {
		t.Errorf("a new link gave %v", err)
	}
}
