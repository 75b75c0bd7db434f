package server

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"maps"
	"os"
	"slices"

	"halden.example/bracket/internal/base/durable"
)

// slotBytes holds any mark. It divides a sector, so a loss of power cannot tear one.
const slotBytes = 256

var errNoSlot = errors.New("the file that is kept for a full disk has no room left")

// spare is a file of slots that is filled with zeros while the disk has room. Overwriting one then needs no new block.
// A free slot begins with a zero.
type spare struct {
	path string
	// free lists the free slots among the first known, lowest last.
	free  []int64
	known int64
}

// growSpare makes a spare file that long. It only appends, so it needs no lock.
func growSpare(path string, slots int) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil || info.Size() >= int64(slots)*slotBytes {
		return err
	}
	if _, err := file.Write(make([]byte, int64(slots)*slotBytes-info.Size())); err != nil {
		return errors.Join(err, file.Truncate(info.Size())) // The log needs the last blocks more.
	}
	return errors.Join(file.Sync(), durable.SyncName(path))
}

// used returns the text of each slot that has one, and the number of slots. A file that is missing has none.
// It is read in pieces, because a starting server would wait longer for 32 MiB of fresh memory than for the file.
func (s *spare) used() (texts map[int64]string, slots int64) {
	file, err := os.Open(s.path)
	if err != nil {
		return nil, 0
	}
	defer func() { _ = file.Close() }()
	texts = map[int64]string{}
	for reader := bufio.NewReaderSize(file, 256*slotBytes); ; slots++ {
		slot, err := reader.Peek(slotBytes)
		if err != nil {
			return texts, slots
		}
		if text, _, _ := bytes.Cut(slot, []byte{0}); len(text) > 0 {
			texts[slots] = string(text)
		}
		_, _ = reader.Discard(slotBytes)
	}
}

// all returns the texts in the order of their slots.
func (s *spare) all() (texts []string) {
	used, _ := s.used()
	for _, slot := range slices.Sorted(maps.Keys(used)) {
		texts = append(texts, used[slot])
	}
	return texts
}

// take returns a free slot.
func (s *spare) take() (slot int64, _ error) {
	if info, err := os.Stat(s.path); len(s.free) == 0 && err == nil && info.Size()/slotBytes > s.known {
		texts, slots := s.used()
		for i := slots - 1; i >= s.known; i-- {
			if texts[i] == "" {
				s.free = append(s.free, i)
			}
		}
		s.known = slots
	}
	if len(s.free) == 0 {
		return 0, errNoSlot
	}
	slot, s.free = s.free[len(s.free)-1], s.free[:len(s.free)-1]
	return slot, nil
}

// write overwrites slots, and syncs them.
func (s *spare) write(texts map[int64]string) error {
	if len(texts) == 0 {
		return nil
	}
	file, err := os.OpenFile(s.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	for slot, text := range texts {
		var padded [slotBytes]byte
		copy(padded[:], text)
		_, failure := file.WriteAt(padded[:], slot*slotBytes)
		err = cmp.Or(err, failure)
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// release frees slots. One whose text stays can only widen a reply.
func (s *spare) release(slots ...int64) {
	blanks := map[int64]string{}
	for _, slot := range slots {
		blanks[slot] = ""
	}
	_ = s.write(blanks)
	s.free = append(s.free, slots...)
}

// clear frees them all.
func (s *spare) clear() {
	used, _ := s.used()
	s.release(slices.Collect(maps.Keys(used))...)
	s.free, s.known = nil, 0
}
