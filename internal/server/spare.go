package server

import (
	"bytes"
	"cmp"
	"errors"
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

// all returns the text of every slot. A file that is missing has none.
func (s *spare) all() (texts []string) {
	content, _ := os.ReadFile(s.path)
	for slot := range slices.Chunk(content[:len(content)/slotBytes*slotBytes], slotBytes) {
		text, _, _ := bytes.Cut(slot, []byte{0})
		texts = append(texts, string(text))
	}
	return texts
}

// take returns a free slot.
func (s *spare) take() (slot int64, _ error) {
	if info, err := os.Stat(s.path); len(s.free) == 0 && err == nil && info.Size()/slotBytes > s.known {
		texts := s.all()
		for i := int64(len(texts)) - 1; i >= s.known; i-- {
			if texts[i] == "" {
				s.free = append(s.free, i)
			}
		}
		s.known = int64(len(texts))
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
	var used []int64
	for slot, text := range s.all() {
		if text != "" {
			used = append(used, int64(slot))
		}
	}
	s.release(used...)
	s.free, s.known = nil, 0
}
