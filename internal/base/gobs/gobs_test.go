package gobs

import (
	"runtime/debug"
	"testing"
)

// witness takes so many bytes, and notes whether collections were on while it was coded.
type witness struct {
	bytes      int
	collecting bool
}

func collecting() bool {
	percent := debug.SetGCPercent(-1)
	debug.SetGCPercent(percent)
	return percent >= 0
}

func (w *witness) GobEncode() ([]byte, error) {
	w.collecting = collecting()
	return make([]byte, w.bytes), nil
}

func (w *witness) GobDecode(data []byte) error {
	w.bytes, w.collecting = len(data), collecting()
	return nil
}

func TestNoCollectionRunsDuringALargeValueAlone(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	for size, want := range map[int]bool{1 << 20: true, large: false} {
		in, out := &witness{bytes: size}, new(witness)
		data, err := Encode(7, in, size)
		if err != nil || data[0] != 7 || Decode(data[1:], out) != nil || out.bytes != size {
			t.Fatalf("%d bytes came back as %d: %v", size, out.bytes, err)
		}
		if in.collecting != want || out.collecting != want || !collecting() {
			t.Errorf("with %d bytes, collections were on: %v and %v, and afterwards %v", size, in.collecting, out.collecting, collecting())
		}
	}
}
