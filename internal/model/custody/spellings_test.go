package custody

import (
	"testing"
	"testing/synctest"
	"time"
)

// withAddresses is like withUnit. The unit is at the first address, and the others are the spellings from 1 on.
func withAddresses(t *testing.T, addresses []string, test func(w *world)) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.addresses = map[int]string{}
		for i, address := range addresses {
			w.addresses[i] = address
		}
		w.change(func() {
			w.units, w.owners = map[int]string{1: "a", 101: "a"}, map[string]string{"a": "p", "b": "q", "c": "p"}
		})
		w.start("p", 1)
		w.start("q", 2)
		w.expect(2*time.Second, 101, "p")
		test(w)
	})
}

func TestPartOfAUnitWaitsUnderANewSpelling(t *testing.T) {
	move, respell := func(w *world) { w.units[101] = "b" }, func(w *world) { w.spellings[101] = 1 }
	both := func(w *world) { move(w); respell(w) }
	for name, edits := range map[string][]func(*world){
		"at once":             {both},
		"spelled first":       {respell, move},
		"moved first":         {move, respell},
		"retired first":       {func(w *world) { w.units[101] = "" }, both},
		"the rest is spelled": {move, func(w *world) { w.spellings[1] = 1 }},
		"and then renamed":    {both, func(w *world) { w.suffixes[1], w.suffixes[101] = "new", "new" }},
		"by way of its twin":  {func(w *world) { w.units[101] = "c"; respell(w) }, move},
	} {
		for _, addresses := range [][]string{{"10.0.0.1", "gateway"}, {"gateway", "10.0.0.1"}, {"gateway", "gateway.example"}, {"10.0.0.1", "[fd00::1]"}} {
			t.Run(name, func(t *testing.T) {
				withAddresses(t, addresses, func(w *world) {
					for _, edit := range edits {
						w.change(func() { edit(w) })
						w.run(3 * time.Second)
					}
					w.expect(10*time.Second, 101, "", Wait{"b", "p", "a"})
					w.expect(0, 1, "p", Wait{"b", "p", "a"})
					w.change(func() { w.units[1] = "b" })
					w.expect(4*time.Second, 1, "q")
					w.expect(0, 101, "q")
				})
			})
		}
	}
}

func TestPartThatIsWiredToAnotherDeviceIsRead(t *testing.T) {
	for _, addresses := range [][]string{{"10.0.0.1", "10.0.0.2"}, {"gateway", "gateway:503"}, {"10.0.0.1", "gateway:503"}} {
		withAddresses(t, addresses, func(w *world) {
			w.change(func() { w.units[101], w.spellings[101] = "b", 1 })
			w.expect(3*time.Second, 101, "q")
			w.expect(0, 1, "p")
		})
	}
	for name, wayOut := range map[string]func(*world){
		"IP addresses":           func(w *world) { w.spellings[1], w.spellings[101] = 2, 3 },
		"a new id and host name": func(w *world) { w.suffixes[101], w.spellings[101] = "new", 4 },
	} {
		t.Run(name, func(t *testing.T) {
			withAddresses(t, []string{"north", "south", "10.0.0.1", "10.0.0.2"}, func(w *world) {
				w.change(func() { w.units[101], w.spellings[101] = "b", 1 })
				w.expect(3*time.Second, 101, "", Wait{"b", "p", "a"})
				w.change(func() { wayOut(w) })
				w.expect(4*time.Second, 101, "q")
				w.expect(0, 1, "p")
			})
		})
	}
}

// The lock of a line goes by what a host name resolves to.
func TestOnePlaceReadsAUnitUnderTwoSpellings(t *testing.T) {
	for _, station := range []string{"a", "c"} {
		withAddresses(t, nil, func(w *world) {
			w.change(func() { w.units[101], w.spellings[101] = station, 1 })
			w.expect(3*time.Second, 101, "p")
			w.processes["p"].end(true)
			w.start("p", 1)
			w.expect(4*time.Second, 101, "p")
			w.expect(0, 1, "p")
		})
	}
}

// The edit has the same bytes as one for meters that have been wired to another gateway.
func TestKnownBugPartOfAUnitWithTwoIPAddressesHasTwoMasters(t *testing.T) {
	withAddresses(t, []string{"10.0.0.1", "192.168.0.1"}, func(w *world) {
		w.change(func() { w.units[101], w.spellings[101] = "b", 1 })
		if w.run(3 * time.Second); w.readerOf(1) != "p" || w.readerOf(101) != "q" {
			t.Error("the bug is fixed: remove this test and its known issue")
		}
	})
}

// Its new station was reading that address beside the old one, so it is another meter.
func TestSensorThatIsRewiredToAMeterInUseHoldsUpNeither(t *testing.T) {
	for name, edits := range map[string][]func(*world){
		"at once":           {func(w *world) { w.units[101], w.spellings[101] = "b", 1 }},
		"after a split":     {func(w *world) { w.units[101] = "c" }, func(w *world) { w.units[101], w.spellings[101] = "b", 1 }},
		"and the rest move": {func(w *world) { w.units[101], w.spellings[101] = "b", 1 }, func(w *world) { w.units[1] = "c" }},
	} {
		t.Run(name, func(t *testing.T) {
			withAddresses(t, []string{"north", "south"}, func(w *world) {
				w.change(func() { w.units[201], w.spellings[201] = "b", 1 })
				w.expect(3*time.Second, 201, "q")
				for _, edit := range edits {
					w.change(func() { edit(w) })
					w.run(3 * time.Second)
				}
				for i, name := range []string{"p", "q"} {
					w.processes[name].end(true)
					w.start(name, uint64(1+i))
					w.expect(4*time.Second, 1, "p")
					w.expect(0, 101, "q")
				}
			})
		})
	}
}
