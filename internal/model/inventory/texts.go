package inventory

import (
	"runtime"
	"strings"
)

// texts is a list of strings that are kept end to end. It takes four bytes for each beyond its text, or none if all are empty,
// and the garbage collector has nothing to follow in it. The zero value is empty.
type texts struct {
	joined *strings.Builder
	// ends stops at the last one that is not empty.
	ends  []uint32
	count int
}

func textsOf(count int, text func(i int32) string) (t texts) {
	size := 0
	for i := range int32(count) {
		size += len(text(i))
	}
	if size > 0 {
		t.reserve(size)
		t.ends = make([]uint32, 0, count)
	}
	for i := range int32(count) {
		t.add(text(i))
	}
	return t
}

func (t *texts) at(i int32) string {
	switch {
	case int(i) >= len(t.ends):
		return ""
	case i == 0:
		return t.joined.String()[:t.ends[0]]
	}
	return t.joined.String()[t.ends[i-1]:t.ends[i]]
}

func (t *texts) add(text string) {
	if t.count++; text == "" {
		return
	}
	t.reserve(len(text))
	for len(t.ends) < t.count-1 {
		t.ends = append(t.ends, uint32(t.joined.Len()))
	}
	t.joined.WriteString(text)
	t.ends = append(t.ends, uint32(t.joined.Len()))
}

// longestCopy is in bytes. The runtime cannot interrupt a copy, so a garbage collection
// would stall a server, heartbeats included, until the end of a long one.
const longestCopy = 256 << 10

func (t *texts) reserve(more int) {
	old := ""
	if t.joined != nil {
		if old = t.joined.String(); len(old)+more <= t.joined.Cap() {
			return
		}
	}
	t.joined = new(strings.Builder)
	for t.joined.Grow(2*len(old) + more); len(old) > longestCopy; old = old[longestCopy:] {
		t.joined.WriteString(old[:longestCopy])
		runtime.Gosched()
	}
	t.joined.WriteString(old)
}
