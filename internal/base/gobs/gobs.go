// Package gobs encodes and decodes values that may take hundreds of megabytes.
//
// Package gob copies a whole message at once, and the runtime cannot interrupt a copy. A garbage collection waits for it,
// and holds up every goroutine that allocates, which costs a leader its lead. So none runs during a large one.
package gobs

import (
	"bytes"
	"encoding/gob"
	"runtime/debug"
	"sync"
)

// large is what takes a tenth of a second to copy into fresh memory on a busy virtual machine.
const large = 16 << 20

// Encode returns the format's byte and then the value, which takes about size bytes.
func Encode(format byte, value any, size int) ([]byte, error) {
	defer holdCollections(size)()
	out := bytes.NewBuffer([]byte{format})
	err := gob.NewEncoder(out).Encode(value)
	return out.Bytes(), err
}

// Decode takes what follows the format's byte.
func Decode(data []byte, into any) error {
	defer holdCollections(len(data))()
	return gob.NewDecoder(bytes.NewReader(data)).Decode(into)
}

// oneLarge has large calls take turns, so that their garbage does not add up.
var oneLarge sync.Mutex

func holdCollections(size int) (release func()) {
	if size < large {
		return func() {}
	}
	oneLarge.Lock()
	percent := debug.SetGCPercent(-1) // It returns once no collection is under way.
	return func() {
		debug.SetGCPercent(percent)
		oneLarge.Unlock()
	}
}
