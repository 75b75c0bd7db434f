package evidence

import "math/bits"

// MostMarks is how many keys one Marks can hold.
const MostMarks = 1024

// Marks is a run of keys compared with a cut. Each has a bit for whether it may be above, and a higher one for whether it surely is.
// Comparing them all at once leaves no short loop for each part, whose end the processor could not foresee.
type Marks [MostMarks/32 + 1]uint64

// Mark takes up to MostMarks keys.
func (m *Marks) Mark(c Cut, keys []Key) {
	words := len(keys) / 32
	markWords(m[:words], c, keys)
	m[words] = markWord(c, keys[32*words:])
}

func markWord(c Cut, keys []Key) (word uint64) {
	for i, k := range keys {
		sum := uint64(Cut(k)+c) >> 31 & carries
		word |= (sum | sum>>31) & 3 << (2 * i & 63)
	}
	return word
}

// Above is as for a Cut, for up to 32 of the keys.
func (m *Marks) Above(first, count uint) (surely, maybe int) {
	const maybes = 0x5555555555555555
	at, shift := first/32%(MostMarks/32), 2*first%64
	word := (m[at]>>shift | m[at+1]<<1<<(63-shift)) << ((64 - 2*count) & 63)
	return bits.OnesCount64(word &^ maybes), bits.OnesCount64(word & maybes)
}
