package record

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"hash/crc32"
	"math"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// Neither fails with these options.
var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(2))
)

// span bounds the records of a block or a segment, by the wall clock and by the time in their ids.
type span struct {
	FromMs, UntilMs     int64
	FirstMade, LastMade clock.Time
}

var (
	noSpan = span{math.MaxInt64, math.MinInt64, math.MaxInt64, math.MinInt64}
	// anySpan is that of a segment which could not be read at the start.
	anySpan = span{0, math.MaxInt64, math.MinInt64, math.MaxInt64}
)

func (r *Record) span() (span, wire.ReplyID) {
	id, _ := wire.ParseReplyID(r.ID) // Every reply has been given one.
	return span{r.AtMs, r.AtMs, id.Made, id.Made}, id
}

func (s span) with(t span) span {
	return span{min(s.FromMs, t.FromMs), max(s.UntilMs, t.UntilMs), min(s.FirstMade, t.FirstMade), max(s.LastMade, t.LastMade)}
}

// header comes before each block, little-endian, and is followed by its own CRC-32. The block is columns, as gob, in zstd.
type header struct {
	Span  span
	Bytes uint32
}

var headerBytes = binary.Size(header{}) + crc32.Size

// columns sets apart the fields that differ in every record, so that what is left repeats and compresses to little.
// Gob skips fields that it does not know, so a Record may gain some.
type columns struct {
	// These hold the difference from the record before.
	Origin, Made, Serial, AtMs, Version []int64
	// Age is AtMs less InstantMs.
	Age, SampleAgeMs      []int64
	Low, High, SharedCost []float64
	Rest                  []Record
}

// columnsFor gives empty columns with room for the records.
func columnsFor(records []Record) columns {
	ints := func() []int64 { return make([]int64, 0, len(records)) }
	floats := func() []float64 { return make([]float64, 0, len(records)) }
	return columns{ints(), ints(), ints(), ints(), ints(), ints(), ints(), floats(), floats(), floats(), records}
}

func (c *columns) rising() [][]int64 { return [][]int64{c.Origin, c.Made, c.Serial, c.AtMs, c.Version} }

// workroom is the memory that encoding a block needs only meanwhile.
type workroom struct {
	plain  bytes.Buffer
	packed []byte
	// encoder is kept for the sake of its own buffer. It writes the types only once, and they stay as the first typeBytes of plain.
	encoder   *gob.Encoder
	typeBytes int
}

var workrooms = sync.Pool{New: func() any { return newWorkroom() }}

func newWorkroom() *workroom {
	room := new(workroom)
	room.encoder = gob.NewEncoder(&room.plain)
	_ = room.encoder.Encode(new(columns)) // A block's own call reports the same error.
	withTypes := room.plain.Len()
	_ = room.encoder.Encode(new(columns))
	room.typeBytes = 2*withTypes - room.plain.Len()
	return room
}

// encodeBlock takes the records apart as it goes.
func encodeBlock(records []Record) (block []byte, _ span, _ error) {
	c, covered := columnsFor(records), noSpan
	for i := range records {
		r := &records[i]
		own, id := r.span()
		covered = covered.with(own)
		c.Origin, c.Made, c.Serial = append(c.Origin, int64(id.Origin)), append(c.Made, int64(id.Made)), append(c.Serial, int64(id.Serial))
		c.AtMs, c.Age, c.Version = append(c.AtMs, r.AtMs), append(c.Age, r.AtMs-r.InstantMs), append(c.Version, int64(r.Version))
		c.Low, c.High, c.SharedCost = append(c.Low, r.Low), append(c.High, r.High), append(c.SharedCost, r.SharedCost)
		c.SampleAgeMs = append(c.SampleAgeMs, r.SampleAgeMs)
		r.ID, r.AtMs, r.InstantMs, r.SampleAgeMs, r.Version, r.Low, r.High, r.SharedCost = "", 0, 0, 0, 0, 0, 0, 0
	}
	for _, column := range c.rising() {
		for i := len(column) - 1; i > 0; i-- {
			column[i] -= column[i-1]
		}
	}
	room := workrooms.Get().(*workroom)
	defer workrooms.Put(room)
	room.plain.Truncate(room.typeBytes)
	encodeErr := room.encoder.Encode(&c)
	room.packed = compressor.EncodeAll(room.plain.Bytes(), room.packed[:0])
	block, headerErr := binary.Append(nil, binary.LittleEndian, header{covered, uint32(len(room.packed))})
	block = binary.LittleEndian.AppendUint32(block, crc32.ChecksumIEEE(block))
	return append(block, room.packed...), covered, errors.Join(encodeErr, headerErr)
}

// block is one that is still compressed.
type block struct {
	span   span
	packed []byte
}

// splitBlocks stops at a block that a crash cut short, or whose header is damaged, and then reports false.
func splitBlocks(data []byte) (blocks []block, whole bool) {
	for len(data) >= headerBytes {
		var h header
		n, err := binary.Decode(data, binary.LittleEndian, &h)
		if err != nil || crc32.ChecksumIEEE(data[:n]) != binary.LittleEndian.Uint32(data[n:]) || int(h.Bytes) > len(data)-headerBytes {
			break
		}
		end := headerBytes + int(h.Bytes)
		blocks, data = append(blocks, block{h.Span, data[headerBytes:end]}), data[end:]
	}
	return blocks, len(data) == 0
}

// decode gives no records if the block lacks one of the words, which takes a fraction of the time.
func (b block) decode(words []string) ([]Record, error) {
	plain, err := decompressor.DecodeAll(b.packed, nil) // It checks the block's own checksum.
	if err != nil || slices.ContainsFunc(words, func(word string) bool { return !bytes.Contains(plain, []byte(word)) }) {
		return nil, err
	}
	var c columns
	if err := gob.NewDecoder(bytes.NewReader(plain)).Decode(&c); err != nil {
		return nil, err
	}
	for _, column := range c.rising() {
		for i := 1; i < len(column); i++ {
			column[i] += column[i-1]
		}
	}
	for i := range c.Rest {
		r := &c.Rest[i]
		r.ID = wire.ReplyID{Origin: uint64(c.Origin[i]), Made: clock.Time(c.Made[i]), Serial: uint64(c.Serial[i])}.String()
		r.AtMs, r.InstantMs, r.Version = c.AtMs[i], c.AtMs[i]-c.Age[i], uint64(c.Version[i])
		r.Low, r.High, r.SharedCost, r.SampleAgeMs = c.Low[i], c.High[i], c.SharedCost[i], c.SampleAgeMs[i]
		for j := range r.BlockedStations {
			if station := &r.BlockedStations[j]; station.Sensors == nil {
				station.Sensors = []string{} // Gob drops an empty list, and the API has no null there.
			}
		}
	}
	return c.Rest, nil
}
