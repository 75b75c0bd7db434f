package engine

import (
	"hash/maphash"
	"slices"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine/fetch"
	"halden.example/bracket/internal/wire"
)

// intakeEntries is how many entries may gather before frames are taken in. Otherwise they wait for the next step.
const intakeEntries = 4096

// intake is the frames that have arrived since the last were taken in.
type intake struct {
	arrivals []arrival
	entries  int
	// piles index the arrivals. All of a station's are in one pile, so piles can be applied together.
	piles [helpers][]int32
}

// arrival is a frame, and what became of it.
type arrival struct {
	*wire.Frame
	arrived clock.Time
	from    Route
	session uint64

	station int32
	// remedy is for a frame that was not accepted. first says that it was the station's first.
	remedy          *wire.Order
	accepted, first bool
	vouchCost       float64
	queued          time.Duration
	alarms          []alarm
	// troubled says that the frame may have changed which sensors are unreachable or out of range.
	troubled bool
}

type alarm struct {
	sensor int32
	text   string
}

var pileSeed = maphash.MakeSeed()

// Frames takes a field message that arrived at the given time. Its session must have been issued for this engine.
// The caller must not change it afterwards.
func (e *Engine) Frames(now, arrived clock.Time, from Route, up *wire.Up) {
	in := &e.intake
	fetch.Slice(up.Frames)
	for i := range up.Frames {
		in.arrivals = append(in.arrivals, arrival{Frame: &up.Frames[i], arrived: arrived, from: from, session: up.Session})
		in.entries += up.Frames[i].Entries()
		fetch.String(up.Frames[i].Station)
	}
	if in.entries >= intakeEntries {
		e.takeInFrames(now)
	}
}

// takeInFrames applies the waiting frames, and then answers them in the order of their arrival.
func (e *Engine) takeInFrames(now clock.Time) {
	in := &e.intake
	if len(in.arrivals) == 0 {
		return
	}
	piles := e.goroutines()
	for i := range in.arrivals {
		pile := &in.piles[maphash.String(pileSeed, in.arrivals[i].Station)%uint64(piles)]
		*pile = append(*pile, int32(i))
	}
	inParallel(piles, piles, func(i int) {
		for batch := range slices.Chunk(in.piles[i], fetchBatch/2) {
			e.fetchArrivals(batch)
			for _, index := range batch {
				e.apply(now, &in.arrivals[index])
			}
		}
		in.piles[i] = in.piles[i][:0]
	})
	for batch := range slices.Chunk(in.arrivals, fetchBatch) {
		e.fetchAnswers(batch)
		for i := range batch {
			e.answer(now, &batch[i])
		}
	}
	clear(in.arrivals)
	in.arrivals, in.entries = in.arrivals[:0], 0
}
