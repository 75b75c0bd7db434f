package peer

import (
	"net"
	"testing"
	"time"

	"halden.example/bracket/internal/testkit/testtool"
)

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patient); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func TestSecondProcessWithOneNumberIsAStray(t *testing.T) {
	a, b := pair(t)
	b.SetAddresses(1, a.Addr())
	twin, strays := listen(t, Config{Self: 2, Peers: map[int]string{1: a.Addr()}}), make(chan string, 1<<16)
	a.SetAddresses(2, b.Addr(), twin.Addr())
	a.stream.OnStray(func(_ int, msg []byte) { strays <- string(msg) })
	reach(a, b, patient)
	for range 50 {
		b.stream.Send(1, []byte("wanted"))
		twin.stream.Send(1, []byte("twin"))
		select {
		case got := <-a.got:
			if got != "2:wanted" || <-strays != "twin" {
				t.Fatalf("got %q", got)
			}
		case <-time.After(patient):
			t.Fatal("a message was lost")
		}
	}
	b.Close()
	await(t, "the one that is left to be heard", func() bool { twin.stream.Send(1, nil); return len(a.got) > 0 })
}

func TestServerTurnsFromAReplacedMachineToTheNewOne(t *testing.T) {
	a, old := pair(t)
	reach(a, old, patient)
	replacement := listen(t, Config{Self: 2, Peers: map[int]string{1: a.Addr()}})
	a.SetAddresses(2, replacement.Addr(), old.Addr())
	await(t, "both directions", func() bool {
		replacement.stream.Send(1, nil)
		a.stream.Send(2, nil)
		return len(a.got) > 0 && len(replacement.got) > 0
	})
}

func TestCallerWhoseAddressNobodyHasGivenIsAnswered(t *testing.T) {
	a, b := pair(t)
	a.config.Peers[1] = a.Addr()
	reach(a, b, patient)
	await(t, "an answer", func() bool { b.stream.Send(1, nil); return len(a.got) > 0 })
}

func TestCallerIsArrivingUntilItIsHeardOrGone(t *testing.T) {
	a, b := pair(t)
	conn := testtool.MustGet(net.Dial("tcp", b.Addr()))
	await(t, "the caller to show", b.Arriving)
	conn.Close()
	reach(a, b, patient)
	await(t, "nobody to be arriving", func() bool { return !b.Arriving() })
}

func TestAddressThatHasJustAnsweredIsNotGivenUpForBeingSlow(t *testing.T) {
	a, _ := pair(t)
	a.SetAddresses(2, "far", "near")
	a.tried(2, "far", nil)
	if a.tried(2, "far", errNoAnswerYet); a.nextAddress(2) != "far" {
		t.Error("it is given up")
	}
	if a.tried(2, "far", net.ErrClosed); a.nextAddress(2) != "near" {
		t.Error("it is kept after it has failed")
	}
}
