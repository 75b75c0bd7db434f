package custody

import (
	"testing"
	"testing/synctest"
	"time"
)

// withUnit has p read two registers of one unit, which are 1 and 101, at station a. The process q has station b, in another place.
func withUnit(t *testing.T, serial bool, test func(w *world, p *process)) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.serial = serial
		w.change(func() {
			w.units, w.owners = map[int]string{1: "a", 101: "a", 2: "b"}, map[string]string{"a": "p", "b": "q", "c": "p"}
		})
		p := w.start("p", 1)
		w.start("q", 2)
		w.expect(2*time.Second, 101, "p")
		test(w, p)
	})
}

func TestPartOfASerialUnitIsNotReadElsewhereUntilTheRestFollows(t *testing.T) {
	for wait, split := range map[Wait]func(*world){
		{"b", "p", "a"}: func(w *world) { w.change(func() { w.units[101] = "b" }) },
		{"c", "p", "a"}: func(w *world) {
			w.change(func() { w.units[101] = "c" })
			w.change(func() {
				for i := range w.ledger {
					w.ledger[i].Departed = nil // As if it had always been there.
				}
			})
			w.expect(3*time.Second, 101, "p")
			w.change(func() { w.owners["c"] = "q" })
		},
		{"d", "p", "a"}: func(w *world) {
			w.change(func() { w.units[101] = "" })
			w.change(func() { w.units[101], w.owners["d"] = "d", "q" })
		},
	} {
		for _, follow := range []func(*world){func(w *world) { w.units[1] = "b" }, func(w *world) { w.owners["a"] = "q" }} {
			withUnit(t, true, func(w *world, p *process) {
				split(w)
				w.expect(time.Minute, 101, "", wait)
				p.end(true)
				w.run(time.Second)
				w.stopped("p")
				w.expect(5*time.Second, 101, "", wait)
				w.start("p", 1)
				w.expect(3*time.Second, 1, "p", wait)
				w.change(func() { follow(w) })
				w.expect(4*time.Second, 1, "q")
				w.expect(0, 101, "q")
			})
		}
	}
}

func TestPartOfAUnitIsReadWhereRepliesAreKeptApart(t *testing.T) {
	withUnit(t, false, func(w *world, _ *process) {
		w.change(func() { w.units[101] = "b" })
		w.expect(3*time.Second, 101, "q")
	})
	withUnit(t, true, func(w *world, _ *process) {
		delete(w.processes, "p") // The world does not know that those in one place take turns.
		w.start("r", 1)
		w.change(func() { w.units[101], w.owners["d"] = "d", "r" })
		w.expect(3*time.Second, 101, "r")
	})
	withUnit(t, true, func(w *world, _ *process) {
		w.change(func() { w.units[101], w.spellings[101] = "b", 1 }) // It has been wired to another serial server.
		w.expect(3*time.Second, 101, "q")
	})
}

func TestUnitThatOneProcessReadsAtTwoStationsOutlastsItsMachine(t *testing.T) {
	withUnit(t, true, func(w *world, p *process) {
		for _, stations := range [][2]string{{"a", "c"}, {"c", "a"}} {
			w.change(func() { w.units[1], w.units[101], w.units[201] = stations[0], stations[1], "c" })
			w.expect(3*time.Second, 101, "p")
		}
		p.end(false)
		w.run(5 * time.Second)
		w.stopped("p")
		w.start("p", 3)
		w.expect(3*time.Second, 101, "p")
		w.change(func() { w.owners["a"], w.owners["c"] = "q", "q" })
		w.expect(4*time.Second, 101, "q")
		w.expect(0, 1, "q")
	})
}
