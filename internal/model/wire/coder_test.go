package wire

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestBitsAreCodedAsIfOneAtATime(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		var writer coder
		var want []byte
		var values [8]uint64
		var lengths [8]int
		at := 0
		for i := range values {
			v, n := random.Uint64(), random.IntN(65)>>random.IntN(4)
			values[i], lengths[i] = writer.bits(v, n), n
			for ; n > 0; n, at = n-1, at+1 {
				if at%8 == 0 {
					want = append(want, 0)
				}
				want[at/8] |= byte(v>>(n-1)&1) << (7 - at%8)
			}
		}
		if !bytes.Equal(writer.data, want) {
			t.Fatalf("lengths %v: wrote %x, want %x", lengths, writer.data, want)
		}
		reader := coder{reading: true, data: want}
		for i, n := range lengths {
			if got := reader.bits(0, n); got != values[i] {
				t.Fatalf("lengths %v: read %x, want %x", lengths, got, values[i])
			}
		}
		if !reader.finished() {
			t.Fatalf("lengths %v: bits are left over", lengths)
		}
	}
}
