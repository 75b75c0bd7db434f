package modbus

import "sync"

// tenure counts each unit's readers. While a unit has none another process may read it, even if its line stays open for other units.
// It needs no turn on the line.
type tenure struct {
	mu      sync.Mutex
	readers [256]int32
	lapsed  [256]bool
}

func (t *tenure) add(id uint8, readers int32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.readers[id] += readers; t.readers[id] == 0 {
		t.lapsed[id] = true
	}
}

// beginsAnew reports, once, that the unit has readers again after a time with none.
func (t *tenure) beginsAnew(id uint8) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	anew := t.lapsed[id] && t.readers[id] > 0
	t.lapsed[id] = t.lapsed[id] && !anew
	return anew
}
