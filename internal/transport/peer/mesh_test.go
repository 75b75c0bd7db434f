package peer

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/transport/creds"
)

type end struct {
	*Mesh
	stream *Stream
	got    chan string
}

func listen(t *testing.T, c Config) *end {
	c.Listen, c.Log = "127.0.0.1:0", slog.New(slog.DiscardHandler)
	e := &end{Mesh: testtool.MustGet(Listen(c)), got: make(chan string, 1<<16)}
	e.stream = e.Stream("test", func(from int, msg []byte) { e.got <- fmt.Sprintf("%d:%s", from, msg) })
	t.Cleanup(e.Close)
	return e
}

func pair(t *testing.T) (a, b *end) {
	b = listen(t, Config{Self: 2})
	return listen(t, Config{Self: 1, Peers: map[int]string{2: b.Addr()}}), b
}

// reach sends to server 2 until a message arrives, and returns the first that does.
func reach(from, to *end, limit time.Duration) string {
	for deadline := time.Now().Add(limit); time.Now().Before(deadline); {
		from.stream.Send(2, []byte("hello"))
		select {
		case msg := <-to.got:
			return msg
		case <-time.After(100 * time.Millisecond):
		}
	}
	return ""
}

const patient, brief = 20 * time.Second, 300 * time.Millisecond

func TestEachOfAServersAddressesIsTried(t *testing.T) {
	a, b := pair(t)
	gone, another := listen(t, Config{Self: 2}), listen(t, Config{Self: 3})
	gone.Close()
	a.SetAddresses(2, gone.Addr(), another.Addr(), b.Addr())
	if reach(a, b, patient) == "" || a.Reached(2) != b.Addr() {
		t.Errorf("server 2 is at %s, and was reached at %q", b.Addr(), a.Reached(2))
	}
}

func TestMessagesArriveInOrder(t *testing.T) {
	a, b := pair(t)
	long := strings.Repeat("x", 1<<20)
	sent := []string{"first", "", long, "last"}
	for _, msg := range sent {
		a.stream.Send(2, []byte(msg))
	}
	for i, msg := range sent {
		if <-b.got != "1:"+msg {
			t.Fatalf("message %d differs", i)
		}
	}
}

func TestStuckStreamIsBoundedAndHoldsUpNoOther(t *testing.T) {
	a, b := pair(t)
	b.Stream("stuck", func(int, []byte) { <-t.Context().Done() })
	stuck, msg := a.Stream("stuck", nil), make([]byte, 1<<20)
	for range 1000 {
		stuck.Send(2, msg)
	}
	if queued := stuck.senders[2].queued.Load(); queued > queueBytes+int64(len(msg)) {
		t.Errorf("%d bytes are queued", queued)
	}
	if reach(a, b, patient) == "" {
		t.Error("the other stream is held up")
	}
}

func TestIsolationCutsBothDirections(t *testing.T) {
	a, b := pair(t)
	for _, isolated := range []*end{a, b} {
		isolated.Isolate(true)
		if got := reach(a, b, brief); got != "" {
			t.Errorf("%q got through", got)
		}
		isolated.Isolate(false)
	}
	if reach(a, b, patient) == "" {
		t.Error("the link stays cut")
	}
}

func TestPeerIsFoundAtItsNewAddressAndItsEndNoticed(t *testing.T) {
	a, b := pair(t)
	reach(a, b, patient)
	b.Close()
	b = listen(t, Config{Self: 2})
	gone := make(chan int, 8)
	b.stream.OnHangUp(func(from int) { gone <- from })
	a.SetAddresses(2, b.Addr())
	if reach(a, b, patient) == "" {
		t.Fatal("the peer was not found again")
	}
	a.Close()
	if from := <-gone; from != 1 {
		t.Errorf("server %d hung up", from)
	}
}

func TestWrongCallersAreToldWhy(t *testing.T) {
	_, b := pair(t)
	greet := func(g greeting) string {
		var frame bytes.Buffer
		testtool.Must(t, writeFrame(&frame, testtool.MustGet(g.MarshalMsg(nil))))
		return magic + string(rune(formatVersion)) + frame.String()
	}
	for opening, want := range map[string]string{
		magic + "\x01": "peer format 1",
		"GET /":        "another protocol",
		magic + string(rune(formatVersion)) + "\xff\xff\xff\xff":             "exceeds the limit",
		greet(greeting{To: 3, Levels: wire.Supported()}):                     "not server 3",
		greet(greeting{To: 2, Levels: wire.Levels{Lowest: 98, Highest: 99}}): "the caller works at levels 98 to 99",
	} {
		conn := testtool.MustGet(net.Dial("tcp", b.Addr()))
		testtool.MustGet(conn.Write([]byte(opening)))
		if got := string(testtool.MustGet(readFrame(conn, maxGreeting))); !strings.Contains(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
		conn.Close()
	}
}

func TestTLSAdmitsOnlyServers(t *testing.T) {
	site := testtool.MustGet(creds.Create(filepath.Join(t.TempDir(), "site"),
		creds.Party{Name: "server", Server: true, Hosts: []string{"127.0.0.1"}},
		creds.Party{Name: "field", Stations: []string{"s1"}}))
	server, field := testtool.MustGet(creds.Open(t.Context(), site.Folder("server"))), testtool.MustGet(creds.Open(t.Context(), site.Folder("field")))
	b := listen(t, Config{Self: 2, ServerTLS: server.Listening(creds.Servers), Watch: server.CloseWhenRevoked})
	caller := func(dialing func() *tls.Config) *end {
		return listen(t, Config{Self: 1, Peers: map[int]string{2: b.Addr()}, ClientTLS: dialing})
	}
	if reach(caller(nil), b, brief)+reach(caller(field.Dialing), b, brief) != "" {
		t.Error("a caller that is not a server was heard")
	}
	if reach(caller(server.Dialing), b, patient) != "1:hello" {
		t.Error("a server was not heard")
	}
}

func TestSlowHandshakeStillConnects(t *testing.T) {
	site := testtool.MustGet(creds.Create(filepath.Join(t.TempDir(), "site"), creds.Party{Name: "server", Server: true, Hosts: []string{"127.0.0.1"}}))
	server := testtool.MustGet(creds.Open(t.Context(), site.Folder("server")))
	slow := func() *tls.Config {
		config := server.Dialing().Clone()
		config.VerifyPeerCertificate = func([][]byte, [][]*x509.Certificate) error {
			time.Sleep(time.Second)
			return nil
		}
		return config
	}
	b := listen(t, Config{Self: 2, ServerTLS: server.Listening(creds.Servers)})
	if reach(listen(t, Config{Self: 1, Peers: map[int]string{2: b.Addr()}, ClientTLS: slow}), b, patient) != "1:hello" {
		t.Error("a server whose handshakes take a second was not heard")
	}
}
