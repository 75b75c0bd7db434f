package query

// bitSet holds small numbers. It is made of bytes so that it can be a map's key, as a string.
type bitSet []byte

func newBitSet(size int) bitSet { return make(bitSet, size/8+1) }

func (b bitSet) has(i uint32) bool { return b[i/8]&(1<<(i%8)) != 0 }

// add reports whether i is new.
func (b bitSet) add(i uint32) bool {
	had := b.has(i)
	b[i/8] |= 1 << (i % 8)
	return !had
}
