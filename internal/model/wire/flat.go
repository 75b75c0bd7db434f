package wire

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/tinylib/msgp/msgp"
)

// The field's links are billed by the byte, and the servers' are not. In a burst, packing each report into bits again for the other servers,
// and unpacking it there, takes longer than all the planning. So many reports go between servers in whole bytes, after the rest of their frames.

// Flattened returns frames that will travel so, if they have enough reports. That needs Level2.
// The form takes the place of the packed one, so that an older server cannot skip it.
func (frames Frames) Flattened() Frames {
	const fewest = 16
	if reports, _ := frames.reports(); reports < fewest {
		return frames
	}
	frames = slices.Clone(frames)
	frames[0].flat = true
	return frames
}

const (
	flatPushed = 1 << iota
	flatRateBroken
	flatPromised
	flatProfiled
	// flatRare adds the fields that are nearly always zero.
	flatRare
)

// The bytes of a report's parts, less their varints.
const (
	flatHead     = 2 + 1 + 4
	flatPromise  = 16 + 8 + 3 + 5
	flatProfile  = 2*estimates + 3 + 3
	flatRareSize = 8 + 8 + 8 + 4 + 4 + 2*estimates
)

// estimates counts the floats of a profile. Their low halves are nearly always zero.
const estimates = 10

var little = binary.LittleEndian

func (p *Profile) estimates() [estimates]uint32 {
	b := math.Float32bits
	return [...]uint32{b(p.Level), b(p.Slope), b(p.Noise), b(p.Wander), b(p.Drift), b(p.Jumps), b(p.Jump), b(p.Moves), b(p.LevelPair.Exits), b(p.LevelPair.Misses)}
}

func (p *Profile) setEstimates(e *[estimates]uint32) {
	f := math.Float32frombits
	p.Level, p.Slope, p.Noise, p.Wander, p.Drift = f(e[0]), f(e[1]), f(e[2]), f(e[3]), f(e[4])
	p.Jumps, p.Jump, p.Moves, p.LevelPair.Exits, p.LevelPair.Misses = f(e[5]), f(e[6]), f(e[7]), f(e[8]), f(e[9])
}

func flag(set bool, bit byte) byte {
	if set {
		return bit
	}
	return 0
}

func (frames Frames) reports() (reports, values int) {
	for i := range frames {
		for j := range frames[i].Reports {
			reports, values = reports+1, values+len(frames[i].Reports[j].Values)
		}
	}
	return reports, values
}

// appendFlat writes a pair: the frames without their reports, and then those.
func (frames Frames) appendFlat(to []byte) []byte {
	bare := slices.Clone(frames)
	for i := range bare {
		bare[i].Reports = nil
	}
	to = bare.appendPacked(msgp.AppendArrayHeader(to, 2))
	to = msgp.AppendBytesHeader(to, math.MaxUint32) // The length is not yet known.
	start := len(to)
	reports, values := frames.reports()
	to = binary.AppendUvarint(binary.AppendUvarint(to, uint64(reports)), uint64(values))
	for i := range frames {
		to = binary.AppendUvarint(to, uint64(len(frames[i].Reports)))
		for j := range frames[i].Reports {
			to = frames[i].Reports[j].appendFlat(to)
		}
	}
	binary.BigEndian.PutUint32(to[start-4:], uint32(len(to)-start))
	return to
}

func (frames *Frames) readFlat(from []byte) ([]byte, error) {
	parts, from, err := msgp.ReadArrayHeaderBytes(from)
	if err == nil {
		from, err = frames.readPacked(from)
	}
	if err != nil {
		return from, err
	}
	data, from, err := msgp.ReadBytesZC(from)
	if err != nil || parts != 2 || len(*frames) == 0 || !frames.readReports(data) {
		return from, ErrMalformed
	}
	(*frames)[0].flat = true // It may be passed on.
	return from, nil
}

func (r *Report) appendFlat(to []byte) []byte {
	p, f := &r.Promise, &r.Profile
	all, joined := f.estimates(), uint32(0)
	for _, e := range all {
		joined |= e
	}
	profiled := joined != 0 || *f != Profile{} // -0 equals 0.
	rare := r.Skipped|r.Margin != 0 || p.Shrink != 0 || p.Pattern|f.LevelPair.Pattern != 0 || uint16(joined) != 0
	flags := flag(r.Pushed, flatPushed) | flag(r.RateBroken, flatRateBroken) | flag(p.Live(), flatPromised) | flag(profiled, flatProfiled) | flag(rare, flatRare)
	to = little.AppendUint32(append(little.AppendUint16(to, r.Sensor), flags), r.Seq)
	to = binary.AppendUvarint(binary.AppendVarint(to, r.Sample), uint64(len(r.Values)))
	for _, v := range r.Values {
		to = little.AppendUint64(to, math.Float64bits(v))
	}
	if p.Live() {
		to = binary.AppendUvarint(to, uint64(p.Number-2*r.Seq))
		to = binary.AppendVarint(binary.AppendVarint(to, p.Start-r.Sample), p.PushUntil-r.Sample)
		to = little.AppendUint64(little.AppendUint64(to, math.Float64bits(p.Lo)), math.Float64bits(p.Hi))
		to = little.AppendUint32(little.AppendUint32(to, math.Float32bits(p.Slope)), math.Float32bits(p.Ease))
		to = append(little.AppendUint16(to, p.Grain.Units), p.Grain.Places, p.Fringe[0], p.Fringe[1], p.Ramp, p.Beat.Every, p.Beat.At)
	}
	if profiled {
		for _, e := range all {
			to = little.AppendUint16(to, uint16(e>>16))
		}
		to = append(little.AppendUint16(to, f.Grain.Units), f.Grain.Places, flag(f.Young, 1), byte(f.LevelPair.Lo), byte(f.LevelPair.Hi))
	}
	if rare {
		to = little.AppendUint64(little.AppendUint64(little.AppendUint64(to, r.Skipped), r.Margin), math.Float64bits(p.Shrink))
		to = little.AppendUint32(little.AppendUint32(to, uint32(p.Pattern)), uint32(f.LevelPair.Pattern))
		for _, e := range all {
			to = little.AppendUint16(to, uint16(e))
		}
	}
	return to
}

// flatReader gives zeros once its data has run out.
type flatReader struct {
	data   []byte
	failed bool
}

var zeros [64]byte

func (in *flatReader) take(n int) (taken []byte) {
	if n > len(in.data) {
		in.failed = true
		return zeros[:n]
	}
	taken, in.data = in.data[:n], in.data[n:]
	return taken
}

func (in *flatReader) uint() uint64 {
	v, n := binary.Uvarint(in.data)
	if n <= 0 {
		in.failed = true
		return 0
	}
	in.data = in.data[n:]
	return v
}

// cut takes the next few from room that was made for all.
func cut[T any](in *flatReader, room *[]T) (some []T) {
	n := in.uint()
	if in.failed = in.failed || n > uint64(len(*room)); in.failed || n == 0 {
		return nil
	}
	some, *room = (*room)[:n:n], (*room)[n:]
	return some
}

func (frames Frames) readReports(data []byte) (ok bool) {
	in := &flatReader{data: data}
	reportCount, valueCount := in.uint(), in.uint()
	if reportCount > uint64(min(len(data)/flatHead, maxEntries)) || valueCount > uint64(len(data)/8) {
		return false
	}
	reports, values := make([]Report, reportCount), make([]float64, valueCount)
	for i := range frames {
		frames[i].Reports = cut(in, &reports)
		for j := range frames[i].Reports {
			frames[i].Reports[j].readFlat(in, &values)
		}
	}
	return !in.failed && len(in.data)+len(reports)+len(values) == 0
}

func (r *Report) readFlat(in *flatReader, values *[]float64) {
	p, f, b := &r.Promise, &r.Profile, in.take(flatHead)
	flags := b[2]
	r.Sensor, r.Seq, r.Pushed, r.RateBroken = little.Uint16(b), little.Uint32(b[3:]), flags&flatPushed != 0, flags&flatRateBroken != 0
	r.Sample = unzigzag(in.uint())
	r.Values = cut(in, values)
	for i := range r.Values {
		r.Values[i] = math.Float64frombits(little.Uint64(in.take(8)))
	}
	if flags&flatPromised != 0 {
		p.Number, p.Start, p.PushUntil = 2*r.Seq+uint32(in.uint()), r.Sample+unzigzag(in.uint()), r.Sample+unzigzag(in.uint())
		b = in.take(flatPromise)
		p.Lo, p.Hi = math.Float64frombits(little.Uint64(b)), math.Float64frombits(little.Uint64(b[8:]))
		p.Slope, p.Ease = math.Float32frombits(little.Uint32(b[16:])), math.Float32frombits(little.Uint32(b[20:]))
		p.Grain, p.Fringe, p.Ramp, p.Beat = Grain{little.Uint16(b[24:]), b[26]}, [2]uint8{b[27], b[28]}, b[29], Beat{b[30], b[31]}
	}
	var all [estimates]uint32
	if flags&flatProfiled != 0 {
		b = in.take(flatProfile)
		for i := range all {
			all[i] = uint32(little.Uint16(b[2*i:])) << 16
		}
		b = b[2*estimates:]
		f.Grain, f.Young, f.LevelPair.Lo, f.LevelPair.Hi = Grain{little.Uint16(b), b[2]}, b[3] != 0, int8(b[4]), int8(b[5])
	}
	if flags&flatRare != 0 {
		b = in.take(flatRareSize)
		r.Skipped, r.Margin, p.Shrink = little.Uint64(b), little.Uint64(b[8:]), math.Float64frombits(little.Uint64(b[16:]))
		p.Pattern, f.LevelPair.Pattern = Pattern(little.Uint32(b[24:])), Pattern(little.Uint32(b[28:]))
		for i := range all {
			all[i] |= uint32(little.Uint16(b[32+2*i:]))
		}
	}
	f.setEstimates(&all)
}
