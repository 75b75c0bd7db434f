package inventory

import "hash/maphash"

// codeTable finds a code by its text, which is kept elsewhere. A map from strings would take five times the memory,
// and give the garbage collector a pointer for each sensor. The zero value is empty.
type codeTable struct {
	slots []slot
	used  int
}

// slot is free if its hash is zero.
type slot struct {
	hash uint32
	code int32
}

// hashSeed decides only where codes lie, and so no result depends on it.
var hashSeed = maphash.MakeSeed()

func hashOf(text string) uint32 { return uint32(maphash.String(hashSeed, text)) | 1 }

// search returns the slot of the code that has this hash and passes the test, or else the free one where it belongs.
func (t *codeTable) search(hash uint32, is func(code int32) bool) *slot {
	for i := int(uint64(hash) * uint64(len(t.slots)) >> 32); ; i++ {
		if i == len(t.slots) {
			i = 0
		}
		if s := &t.slots[i]; s.hash == 0 || s.hash == hash && is(s.code) {
			return s
		}
	}
}

func (t *codeTable) get(text string, is func(code int32) bool) (int32, bool) {
	if t.used == 0 {
		return 0, false
	}
	s := t.search(hashOf(text), is)
	return s.code, s.hash != 0
}

// put returns the code that the text has already, if it has one.
func (t *codeTable) put(text string, code int32, is func(code int32) bool) int32 {
	if 4*(t.used+1) > 3*len(t.slots) {
		t.resize(2 * (t.used + 1))
	}
	hash := hashOf(text)
	s := t.search(hash, is)
	if s.hash == 0 {
		*s = slot{hash, code}
		t.used++
	}
	return s.code
}

// resize makes room for so many codes.
func (t *codeTable) resize(codes int) {
	old := t.slots
	t.slots = make([]slot, codes*3/2+1)
	for _, s := range old {
		if s.hash != 0 {
			*t.search(s.hash, func(int32) bool { return false }) = s
		}
	}
}

func (t *codeTable) renumber(newCodes []int32) {
	for i, s := range t.slots {
		if s.hash != 0 {
			t.slots[i].code = newCodes[s.code]
		}
	}
}
