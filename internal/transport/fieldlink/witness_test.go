package fieldlink

import (
	"reflect"
	"testing"

	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestWitnessIsShownFirstAndTheNextGoesToEveryOtherServer(t *testing.T) {
	signed := func(serial uint64) *Witness {
		return &Witness{Generation: 1, Serial: serial, Statement: []byte{byte(serial)}, Signature: []byte("signature"), Signer: []byte("signer")}
	}
	shown, saved := [2]chan *Witness{make(chan *Witness), make(chan *Witness)}, make(chan *Witness, 1)
	expect := func(from chan *Witness, serial uint64) {
		t.Helper()
		if got := <-from; !reflect.DeepEqual(got, signed(serial)) {
			t.Errorf("got %+v, want number %d", got, serial)
		}
	}
	judgeOn := func(c chan *Witness) func(*Hub) {
		return func(h *Hub) { h.OnWitness(func(w *Witness) bool { c <- w; return true }) }
	}
	hub, events, first, _ := serve(t, "127.0.0.1:0", judgeOn(shown[0]))
	spare, _, second, _ := serve(t, "127.0.0.1:0", judgeOn(shown[1]))
	links := DialAsWitness(t.Context(), []string{first, second}, nil, signed(1), func(w *Witness) { saved <- w })
	next := func() *Witness { return signed(2) }
	events.expect(t, "up 1")
	testtool.Eventually(t, "the link is open", func() bool { return links.streams[0].Load() != nil })
	links.Send(0, &wire.Up{Generation: 1, Move: 1})
	if expect(shown[1], 1); hub.Offer(next) != 0 || len(events) != 0 {
		t.Error("the process was served before its witness was judged")
	}
	expect(shown[0], 1)
	events.expect(t, "generation 1 on 1")
	links.Send(0, &wire.Up{Generation: 2, Partition: 1}) // It is only a spare for this one.
	events.expect(t, "generation 2 on 1")
	if spare.Offer(next) != 0 || hub.Offer(next) != 1 || hub.Offer(next) != 0 {
		t.Fatal("it was not offered once, on the link in use")
	}
	expect(saved, 2)
	expect(shown[1], 2)
	if hub.Doubt(func(*Witness) bool { return true }); hub.Offer(next) != 0 {
		t.Error("a sound witness was offered again")
	}
	if hub.Doubt(func(*Witness) bool { return false }); hub.Offer(next) != 1 {
		t.Fatal("one whose signer has been revoked was not replaced")
	}
	expect(saved, 2)
	expect(shown[1], 2)
	if links.takeWitness(1, signed(1)); len(saved) != 0 {
		t.Error("an earlier witness replaced it")
	}
}
