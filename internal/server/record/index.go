package record

import (
	"bytes"
	"encoding/gob"
	"math"

	"halden.example/bracket/api"
)

// slots is a set of a segment's blocks. Blocks may share a slot, so it can stand for more of them than were put in.
type slots uint64

const (
	everySlot slots = math.MaxUint64
	// slotMs is part of the stored format. It gives blocks that follow each other different slots.
	slotMs = 1800
	// An index lists no more queries beyond mostQueryBytes, which is about 5,000 kinds, and nothing more beyond mostIndexBytes.
	mostQueryBytes, mostIndexBytes = 512 << 10, 640 << 10
)

// slotOf goes by the block's own header and not by its place in the file, which a failed write could shift.
func slotOf(block span) slots { return 1 << (uint64(block.FromMs) / slotMs % 64) }

// kind is all that a Filter sees of a record, except its time.
type kind struct {
	Token, Client, Question, Query string
	Status                         api.Status
	// AnyQuery says that the index had no room for the query's text.
	AnyQuery bool
}

func (r *Record) kind() kind {
	return kind{Token: r.Token, Client: r.Client, Question: r.Question, Query: r.Query, Status: r.Status}
}

// index says which blocks of a segment hold each kind of record. The zero value is empty.
type index struct {
	Kinds []kind
	Slots []slots
	// Unlisted is the blocks with kinds for which there was no room.
	Unlisted slots

	places map[kind]int
	bytes  int
}

func (x *index) add(records []Record, block span) {
	slot := slotOf(block)
	for i := range records {
		k := records[i].kind()
		if x.note(&k, slot, mostQueryBytes) {
			continue
		}
		if k.Query, k.AnyQuery = "", true; !x.note(&k, slot, mostIndexBytes) {
			x.Unlisted |= slot
			return
		}
	}
}

// note reports false if the kind is new and would take the index beyond room.
func (x *index) note(k *kind, slot slots, room int) bool {
	if place, known := x.places[*k]; known {
		x.Slots[place] |= slot
		return true
	}
	grown := x.bytes + entryBytes + len(k.Token) + len(k.Client) + len(k.Question) + len(k.Query)
	if grown > room {
		return false
	}
	if x.places == nil {
		x.places = map[kind]int{}
	}
	x.places[*k] = len(x.Kinds)
	x.Kinds, x.Slots, x.bytes = append(x.Kinds, *k), append(x.Slots, slot), grown
	return true
}

// pack uses gob, since JSON would alter text that is not UTF-8. An empty index gives nothing.
func (x *index) pack() ([]byte, error) {
	if len(x.Kinds) == 0 {
		return nil, nil
	}
	var plain bytes.Buffer
	err := gob.NewEncoder(&plain).Encode(x)
	return compressor.EncodeAll(plain.Bytes(), nil), err
}

// slotsFor gives the blocks that may hold records which the filter takes. That is all of them if the segment has no sound index,
// as when it is still open or an earlier release wrote it. A damaged one is read too, so that the search tells of the damage.
func (s *segment) slotsFor(f *Filter) slots {
	head, _, err := s.readHeading()
	if err != nil || s.damaged {
		return everySlot
	}
	var x index
	plain, err := decompressor.DecodeAll(head.Index, nil) // It checks the checksum.
	if err != nil || gob.NewDecoder(bytes.NewReader(plain)).Decode(&x) != nil || len(x.Kinds) != len(x.Slots) {
		return everySlot
	}
	wanted := x.Unlisted
	for i := range x.Kinds {
		if f.takesKind(&x.Kinds[i]) {
			wanted |= x.Slots[i]
		}
	}
	return wanted
}
