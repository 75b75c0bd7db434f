package peer

import (
	"bufio"
	"bytes"
	"net"
	"strings"
	"testing"

	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/linktest"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestMessagesPassBetweenReleases(t *testing.T) {
	linktest.Check(t, new(greeting), new(acceptance))
}

// laterServer is a caller that has more levels, and more in its greeting.
type laterServer struct {
	t *testing.T
	net.Conn
}

func callAsLaterServer(t *testing.T, listener *end, stream string) laterServer {
	conn := testtool.MustGet(net.Dial("tcp", listener.Addr()))
	t.Cleanup(func() { _ = conn.Close() })
	g := &greeting{From: 1, To: 2, Stream: stream, Process: 7, Levels: wire.Levels{Lowest: wire.Supported().Highest, Highest: 99}}
	testtool.MustGet(conn.Write(append([]byte(magic), formatVersion)))
	testtool.Must(t, writeFrame(conn, linktest.Grown(g)))
	if accepted, err := readAcceptance(conn); err != nil || accepted.Levels != wire.Supported() {
		t.Fatalf("the greeting was answered with %+v, %v", accepted, err)
	}
	return laterServer{t, conn}
}

func (s laterServer) send(partition uint64, msg string) {
	w := bufio.NewWriter(s)
	testtool.Must(s.t, writeMessage(w, partition, []byte(msg)))
	testtool.Must(s.t, w.Flush())
}

func TestMessageOfAnUnknownPartitionIsRefusedByNameAndTheNextIsTaken(t *testing.T) {
	_, b := pair(t)
	later := callAsLaterServer(t, b, "test")
	later.send(300, "another's")
	later.send(wire.SitePartition, "the site's")
	if got := <-b.got; got != "1:the site's" {
		t.Fatalf("got %q", got)
	}
	if got := string(testtool.MustGet(readFrame(later, maxGreeting))); !strings.Contains(got, "partition 300") {
		t.Errorf("the caller was told %q", got)
	}
}

func TestUnknownStreamIsSkippedUntilItIsOpened(t *testing.T) {
	_, b := pair(t)
	later := callAsLaterServer(t, b, "later")
	later.send(wire.SitePartition, "skipped")
	testtool.Eventually(t, "the first message has been read", func() bool { return !b.Arriving() })
	b.Stream("later", func(_ int, msg []byte) { b.got <- string(msg) })
	later.send(wire.SitePartition, "taken")
	if got := <-b.got; got != "taken" {
		t.Errorf("got %q", got)
	}
}

func TestFramingNeverChanges(t *testing.T) {
	first := wire.Levels{Lowest: 1, Highest: 1}
	r := bufio.NewReader(bytes.NewBufferString("BRKP\x07\x00\x00\x00\x0b\x96\x01\x02\xa1s\x07\xa1a\x92\x01\x01" + "\xac\x02\x00\x00\x00\x04body"))
	if got, err := readGreeting(r); err != nil || got != (greeting{From: 1, To: 2, Stream: "s", Process: 7, Address: "a", Levels: first}) {
		t.Errorf("the greeting is read as %+v, %v", got, err)
	}
	if partition, msg, err := readMessage(r); err != nil || partition != 300 || string(msg) != "body" {
		t.Errorf("the message is read as %q for partition %d, %v", msg, partition, err)
	}
	answer := bytes.NewBufferString("\x00\x00\x00\x00\x00\x00\x00\x05\x92\x07\x92\x01\x01")
	if got, err := readAcceptance(answer); err != nil || got != (acceptance{Process: 7, Levels: first}) {
		t.Errorf("the acceptance is read as %+v, %v", got, err)
	}
}

func TestRaisedLevelPartsTheServersThatLackIt(t *testing.T) {
	for raised := range 2 {
		a, b := pair(t)
		[]*end{a, b}[raised].Level.Store(99)
		if _, err := a.whoAnswers(2, b.Addr()); err == nil || !strings.Contains(err.Error(), "upgrade the older server") {
			t.Errorf("with the level raised at server %d, got %v", raised+1, err)
		}
	}
}
