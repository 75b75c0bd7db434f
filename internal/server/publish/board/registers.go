package board

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
)

const (
	// BlockSize is the registers of one point: low and high with two each, then state, cause, age and heartbeat.
	BlockSize    = 8
	intervalSize = 4
	// nothing makes a float NaN in every order of words and bytes. The usual NaN is almost zero if its words are swapped.
	nothing = 0xffff
	ageStep = 100 * time.Millisecond
)

var (
	stateCodes = map[api.State]uint16{api.StateUnknown: 0, api.StateAnswered: 1, api.StateNo: 2, api.StatePending: 3, api.StateHolds: 4}
	causeCodes = map[Cause]uint16{Refused: 1, Overdue: 2, NoServer: 3, Denied: 4, NoQuestion: 5, NoGroup: 6}

	errNoBlock = errors.New("no point has those registers")
	errCut     = errors.New("it takes only part of a point's low and high, which must be read together")
)

// Block is a point with its first register.
type Block struct {
	Point
	Address int
}

// Registers gives count registers from first on, all as of now. The blocks are in order, and do not overlap.
// It refuses part of an interval, since a master would join that to the rest of another reply's.
func (b Board) Registers(now clock.Time, blocks []Block, first, count int) ([]uint16, error) {
	from, _ := slices.BinarySearchFunc(blocks, first-BlockSize+1, func(b Block, address int) int { return cmp.Compare(b.Address, address) })
	end := first + count
	if from == len(blocks) || blocks[from].Address >= end {
		return nil, errNoBlock
	}
	registers := slices.Repeat([]uint16{nothing}, count)
	for _, block := range blocks[from:] {
		if block.Address >= end {
			break
		}
		cuts := func(edge int) bool { return block.Address < edge && edge < block.Address+intervalSize }
		if cuts(first) || cuts(end) {
			return nil, errCut
		}
		whole := encode(now, b.Read(now, block.Point))
		copy(registers[max(0, block.Address-first):], whole[max(0, first-block.Address):])
	}
	return registers, nil
}

func encode(now clock.Time, r Reading) [BlockSize]uint16 {
	heartbeat := uint16(now.Sample(time.Second))
	if r.State == api.StateUnknown {
		return [...]uint16{nothing, nothing, nothing, nothing, stateCodes[r.State], causeCodes[r.Cause], nothing, heartbeat}
	}
	below, above := r.Floats()
	low, high := math.Float32bits(below), math.Float32bits(above)
	age := uint16((now.Sub(r.Instant) + ageStep - 1) / ageStep)
	return [...]uint16{uint16(low >> 16), uint16(low), uint16(high >> 16), uint16(high), stateCodes[r.State], 0, age, heartbeat}
}

// Floats gives the bounds, rounded outward.
func (r Reading) Floats() (low, high float32) { return roundedDown(r.Low), -roundedDown(-r.High) }

func roundedDown(x float64) float32 {
	if x < -math.MaxFloat32 {
		return float32(math.Inf(-1))
	}
	near := float32(min(x, math.MaxFloat32))
	if float64(near) > x {
		return math.Nextafter32(near, float32(math.Inf(-1)))
	}
	return near
}
