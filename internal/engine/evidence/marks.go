package evidence

import "math/bits"

// MostMarks is how many keys one Marks can hold.
const MostMarks = 1024

// maybes is the lower bit of each key.
const maybes = 0x5555555555555555

// Marks is a run of keys put to a test. Each has a bit for whether it may pass, and a higher one for whether it surely does.
// All is done 32 keys at a time, so that only those which straddle the test cost a branch.
type Marks struct {
	words [MostMarks/32 + 1]uint64
	keys  int
}

// Mark takes up to MostMarks keys. Those above the cut pass.
func (m *Marks) Mark(c Cut, keys []Key) {
	whole := len(keys) / 32
	markWords(m.words[:whole], c, keys)
	m.words[whole], m.keys = markWord(c, keys[32*whole:]), len(keys)
}

// MarkEach is Mark for sensors that each have their own cut.
func (m *Marks) MarkEach(c *Cuts, sensors []int32, keys []Key) {
	var sums [MostMarks]Key
	m.Mark(0, c.add(sums[:], sensors, keys))
}

func markWord(c Cut, keys []Key) (word uint64) {
	for i, k := range keys {
		sum := uint64(Cut(k)+c) >> 31 & carries
		word |= (sum | sum>>31) & 3 << (2 * i & 63)
	}
	return word
}

func (m *Marks) used() []uint64 { return m.words[:m.keys/32+1] }

// Invert has those pass that failed.
func (m *Marks) Invert() {
	for i, word := range m.used() {
		m.words[i] = ^(word&maybes<<1 | word>>1&maybes)
	}
	m.words[m.keys/32] &= 1<<(m.keys%32*2) - 1
}

// Or also has those pass that pass another test.
func (m *Marks) Or(other *Marks) {
	for i, word := range other.used() {
		m.words[i] |= word
	}
}

// Passing counts the keys that surely pass.
func (m *Marks) Passing() (surely int) {
	for _, word := range m.used() {
		surely += bits.OnesCount64(word &^ maybes)
	}
	return surely
}

// PassingAmong is Passing for up to 32 of the keys.
func (m *Marks) PassingAmong(first, count int) (surely int) {
	at, shift := first/32, 2*first%64
	return bits.OnesCount64((m.words[at]>>shift | m.words[at+1]<<1<<(63-shift)) << ((64 - 2*count) & 63) &^ maybes)
}

// NextInDoubt is the first key from one on that may pass or fail, or else the number of keys.
func (m *Marks) NextInDoubt(from int) int {
	for at, wanted := from/32, uint64(maybes)<<(from%32*2); 32*at < m.keys; at, wanted = at+1, maybes {
		if doubts := m.words[at] &^ (m.words[at] >> 1) & wanted; doubts != 0 {
			return 32*at + bits.TrailingZeros64(doubts)/2
		}
	}
	return m.keys
}
