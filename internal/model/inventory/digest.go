package inventory

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"math"
	"sync"
)

// Digest tells inventories apart by their content, marks included. Unlike a version, it means the same in every cluster.
// Exports and the replicated log hold digests, so the way that they are computed is a stored format.
type Digest uint64

// summary is what takes a pass over all of an inventory's cells, and so is worked out once, when it is first needed.
// It leaves out the marks, so that copies which differ only in those can share it.
type summary struct {
	once, sumOnce, bulkOnce sync.Once
	digest, sum             Digest
	bulk                    Bulk
}

// Digest covers every cell that is not empty.
func (v *Inventory) Digest() Digest {
	v.unmarked.once.Do(func() { v.unmarked.digest = v.digestWithoutMarks(0, int32(v.Len())) })
	d := digester{sum: sha256.New()}
	d.number(uint64(v.unmarked.digest))
	for id, reason := range v.marked() {
		d.text(id)
		d.text(reason)
	}
	return d.digest()
}

// Digest is that of the only slice, until the site is split. It is then a sum over the stations and the marks.
// That does not depend on where the site was cut, and an edit need not read the slices that it left alone.
func (s *Site) Digest() (sum Digest) {
	if !s.IsSplit() {
		return s.slices[0].Digest()
	}
	terms, _ := buildEach(len(s.slices), func(partition int) (Digest, error) { return s.slices[partition].summedDigest(), nil })
	for _, term := range terms {
		sum += term
	}
	return sum
}

// HasDigest reports whether a site with this digest, split or not, has v's content.
func (v *Inventory) HasDigest(d Digest) bool { return v.Digest() == d || v.summedDigest() == d }

func (v *Inventory) sumWithoutMarks() Digest {
	v.unmarked.sumOnce.Do(func() {
		for _, station := range v.Stations {
			v.unmarked.sum += v.digestWithoutMarks(station.First, station.End)
		}
	})
	return v.unmarked.sum
}

func (v *Inventory) summedDigest() Digest {
	sum := v.sumWithoutMarks()
	for id, reason := range v.marked() {
		d := digester{sum: sha256.New()}
		d.text(id)
		d.text(reason)
		sum += d.digest()
	}
	return sum
}

func (v *Inventory) digestWithoutMarks(first, end int32) Digest {
	d := digester{sum: sha256.New()}
	s := new(Sensor)
	factsAt, _ := v.findLabel(WaitingFacts) // Facts count alike whether they wait or are in force.
	for i := first; i < end; i++ {
		*s = v.At(i)
		for _, f := range Fields {
			switch {
			case f.Name == FieldOutOfService, f.Name == FieldAssume, f.Name == FieldRead && s.Read == "":
			case f.Name == FieldRead:
				d.text(":" + s.Read) // No label's name begins so.
			case f.Text != nil:
				d.text(*f.Text(s))
			case f.number != nil:
				d.number(math.Float64bits(*f.number(s)))
			default:
				d.number(uint64(*f.duration(s)))
			}
		}
		d.labels(v.labels[:factsAt], i)
		d.label(WaitingFacts, s.Assume)
		d.labels(v.labels[factsAt:], i)
		d.text("") // No label has this name, so it ends the row.
		if len(d.pending) > 16*sha256.BlockSize {
			d.flush()
		}
	}
	return d.digest()
}

type digester struct {
	sum     hash.Hash
	pending []byte
}

func (d *digester) number(n uint64) { d.pending = binary.AppendUvarint(d.pending, n) }

func (d *digester) text(s string) {
	d.number(uint64(len(s)))
	d.pending = append(d.pending, s...)
}

func (d *digester) label(name, value string) {
	if value != "" {
		d.text(name)
		d.text(value)
	}
}

func (d *digester) labels(columns []*Column, sensor int32) {
	for _, c := range columns {
		d.label(c.name, c.Of(sensor))
	}
}

func (d *digester) flush() {
	d.sum.Write(d.pending)
	d.pending = d.pending[:0]
}

func (d *digester) digest() Digest {
	d.flush()
	return Digest(binary.BigEndian.Uint64(d.sum.Sum(nil)))
}

// Stamp says what an export was made from. It is zero for a file that is not an export.
type Stamp struct {
	Digest Digest
	// Point tells apart the times at which an inventory had that content. Zero stands for the first.
	Point uint32
}

// ExportedFrom is the stamp that an export left in the file that v was read from.
func (v *Inventory) ExportedFrom() Stamp { return v.exportedFrom }

// IsAsExported reports whether v was read from an export, and has just the content that its stamp names.
func (v *Inventory) IsAsExported() bool {
	return v.exportedFrom != Stamp{} && v.HasDigest(v.exportedFrom.Digest)
}
