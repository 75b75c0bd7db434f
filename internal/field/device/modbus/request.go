package modbus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/wire"
)

// modbusRequest reads the neighbouring registers of one unit and table.
type modbusRequest struct {
	*modbus
	// registers are in order of their spans.
	registers []source.Register
	onDemand  bool
	period    time.Duration
	// statesSole says that all its sources state sole_master. The rest is what the present turn goes by.
	statesSole, wary, neighboured, soleMaster, oneMaster bool
	// rates and moves are in the order of registers.
	rates      []float64
	moves      []moves
	candidates map[source.Span]candidate
	// refusals has the spans that are asked for in halves, and failing those that cannot be halved.
	refusals map[source.Span]line.Refusal
	failing  map[source.Span]bool
	// seen has every read of the heartbeat, and sure leaves out those that may be a gateway's filler.
	seen, sure heartbeat
	// watchBegan is the first of the turns that have followed each other within a beat.
	watchBegan clock.Time
	revival    revival
	// cache is in the order of registers, and is nil without a heartbeat.
	cache []cached
	// blank says that a reply since the heartbeat's was all zeros or all ones, and turnedBlank that a sensor has become so.
	blank, turnedBlank bool
	// counts says that the heartbeat does not toggle through a filler's value: it is not declared to, or has had two others.
	// lastBeat is its latest value that is no filler.
	counts   bool
	lastBeat uint16
	// top is the value from which the counter has gone round through a filler's, or 0.
	top uint16
	// takes adds up the latest turn's round trips, as line.Reading.Takes counts them.
	takes time.Duration
}

func (m *modbus) Prepare(request *source.Request) line.Asker {
	q := &modbusRequest{
		modbus: m, registers: line.SourcesOf[source.Register](request), onDemand: request.Kind == wire.Live, period: request.Period, rates: request.MaxRates,
		refusals: map[source.Span]line.Refusal{}, failing: map[source.Span]bool{}, candidates: map[source.Span]candidate{},
	}
	m.tenure.add(q.registers[0].Unit, 1)
	q.moves = make([]moves, len(q.registers))
	q.counts = !q.registers[0].Heartbeat.Toggles
	q.seen.mustCount, q.sure.mustCount = q.counts, q.counts
	q.statesSole = !slices.ContainsFunc(q.registers, func(r source.Register) bool { return !r.Facts.Has(source.SoleMaster) })
	if beat := q.registers[0].Heartbeat; beat.Within > 0 {
		q.revival = revival{watched: !m.network.Options.Visitor && beat.ShowsEveryStop(request.Kind, q.period), by: -clock.Never}
		for _, r := range q.registers {
			q.cache = append(q.cache, cached{poll: r.Poll})
		}
	}
	return q.ask
}

// Release is told of each reader that closes.
func (m *modbus) Release(request *source.Request) {
	m.tenure.add(request.Sources[0].(source.Register).Unit, -1)
}

func (q *modbusRequest) ask(ctx context.Context, readings []line.Reading) error {
	var err error
	q.wary, q.neighboured = line.IsWary(ctx), line.HasNeighbours(ctx)
	q.soleMaster, q.oneMaster = !q.wary && q.statesSole, !q.wary && (q.statesSole || q.registers[0].Path.OneMaster)
	if q.takes = 0; q.cache == nil {
		err = q.readOrHalve(ctx, 0, readings)
	} else {
		err = q.readIfLive(ctx, readings)
	}
	for i := range readings {
		if readings[i].Takes, readings[i].Dated = q.takes, q.registers[i].GivesPoll; q.onDemand {
			readings[i].Age = readings[i].Cached
		}
	}
	if again, ok := errors.AsType[line.AskAgain](err); ok && q.seen.returned && (errors.Is(err, errFrozen) || errors.Is(err, errBlank)) {
		again.Cause = errToggles
		return again
	}
	return err
}

func (q *modbusRequest) readIfLive(ctx context.Context, readings []line.Reading) error {
	within, table := q.registers[0].Heartbeat.Within, q.registers[0].Heartbeat.Table
	// The heartbeat goes first, so that the values are no older than what it shows.
	asked := clock.Now()
	beat, err := q.readHeartbeat(ctx)
	if err != nil {
		return err
	}
	answered, blankBeat := clock.Now(), isBlank(table, beat)
	if !blankBeat && beat != q.lastBeat && isBlank(table, q.seen.value) {
		q.top = q.lastBeat
	}
	// The first turn of a watch reads the values too, so that its beats can vouch for blank ones.
	first, changed := !q.seen.read || asked.Sub(q.seen.asked) > within, beat != q.seen.value
	if q.seen.observe(beat, asked, within); first {
		q.watchBegan = asked
	}
	q.revival.observe(q.seen.hasStopped(within), first, changed && (!blankBeat || !q.counts), answered)
	if !blankBeat {
		q.sure.observe(beat, asked, within)
		q.counts, q.lastBeat = q.counts || q.lastBeat != 0 && beat != q.lastBeat, beat
		if err := q.seen.check(answered, within); err != nil && !first {
			return err
		}
	}
	values := slices.Clone(readings)
	q.blank, q.turnedBlank = false, false
	if err = q.readOrHalve(ctx, 0, values); err != nil && (q.blank || blankBeat) {
		return err
	}
	// A gateway may blank a dead device's registers, and begin or end that between two requests.
	after := beat
	if err == nil && (q.blank || q.turnedBlank || blankBeat && (beat != q.sure.value || !q.sure.read)) {
		if after, err = q.readHeartbeat(ctx); err != nil {
			return err
		}
		for i := 0; i < len(q.cache) && after == beat; i++ {
			q.cache[i].stoodAt(asked)
		}
	}
	// Filler is only one of a toggle's two values, so blank values that have stood through both are the device's.
	toggles := !q.counts && q.blank && !slices.ContainsFunc(q.cache, q.seen.doubts)
	// A gateway may clear the heartbeat before the values. That is no beat of a counter.
	if blankBeat && after == beat && (!q.blank || toggles) && (!q.counts || q.lastBeat == q.top) {
		q.sure.observe(beat, asked, within)
	}
	proof := &q.sure
	if toggles {
		proof = &q.seen
	} else if q.blank && (blankBeat || isBlank(table, after)) {
		return q.seen.await(errBlank, within)
	}
	if err := proof.check(answered, within); err != nil {
		return err
	}
	return cmp.Or(err, q.vouchFor(proof, values, readings))
}

// vouchFor copies the values that the beats prove to be the device's.
// The sample waits for a doubtful one only if it has nothing else to give, or has waited for the same beats anyway.
func (q *modbusRequest) vouchFor(proof *heartbeat, values, readings []line.Reading) error {
	within, doubted := q.registers[0].Heartbeat.Within, 0
	var cause error
	for i, c := range q.cache {
		switch r := &values[i]; {
		case r.Err == nil && proof.doubts(c):
			cause = errTurnedBlank
		case r.Err == nil && q.revival.doubts(proof, c):
			cause = errNotPolled
		default:
			polledAfter := max(proof.polledAfter(c.poll), min(c.value.polledAfter, proof.changedAfter))
			r.BeatAfter, r.Cached = proof.changedAfter, q.seen.asked.Sub(polledAfter)
			continue
		}
		values[i], doubted = line.Unknown(cause), doubted+1
	}
	if doubted < len(values) {
		copy(readings, values)
	}
	if doubted == len(values) || doubted > 0 && proof.scannedAfter <= q.watchBegan {
		return proof.await(cause, within)
	}
	return nil
}

func (q *modbusRequest) readHeartbeat(ctx context.Context) (uint16, error) {
	r := q.registers[0]
	none := func([][]uint16, bool) int { return 0 } // A heartbeat is meant to change, so no repeat could confirm it.
	replies, err := q.read(ctx, r.Unit, block{r.Heartbeat.Table, source.Span{First: r.Heartbeat.Address, End: r.Heartbeat.Address + 1}}, r.Path, none)
	if err != nil {
		return 0, fmt.Errorf("reading its heartbeat: %w", err)
	}
	q.takes += q.tripTo(r.Unit)
	return replies[0][0], nil
}

// requestsFor is how many a changed value takes. A pause gives it time to change again before it is confirmed.
func (q *modbusRequest) requestsFor(r source.Register) int {
	switch {
	case q.oneMaster:
		return 1
	case q.units[r.Unit].pace.gap > 0:
		return restlessAfter
	}
	return 2
}

// readOrHalve gets past a unit's limit on the size of a read, and keeps one wrong address from costing its neighbours their values.
// The readings are of the registers from that index on.
func (q *modbusRequest) readOrHalve(ctx context.Context, from int, readings []line.Reading) error {
	registers := q.registers[from:][:len(readings)]
	span := registers[0].Span()
	divisible := span != registers[len(registers)-1].Span()
	for _, r := range registers {
		span = span.Join(r.Span())
	}
	if !divisible || !q.refusals[span].Stands() {
		id, want := registers[0].Unit, block{registers[0].Table, span}
		b := q.ballotOn(want, from, len(registers))
		replies, err := q.read(ctx, id, want, registers[0].Path, b.doubt)
		switch {
		case err == nil:
			q.take(b, replies, from, readings)
			if q.failing[span] {
				// What was refused along with it has probably passed too.
				clear(q.failing)
				clear(q.refusals)
			}
			return nil
		case !concernsSpan(err):
			return err
		case !divisible:
			q.failing[span] = true
			for i := range registers {
				readings[i] = line.Unknown(err)
			}
			return nil
		}
		_, before := q.refusals[span]
		if q.refusals[span] = q.refusals[span].Repeated(); !before && q.units[id].mayBeDead(err) {
			return err // The halves wait for the next turn, since each may hold the line for another timeout.
		}
	}
	half := len(registers) / 2
	if err := q.readOrHalve(ctx, from, readings[:half]); err != nil {
		return err
	}
	return q.readOrHalve(ctx, from+half, readings[half:])
}

// take fills in the readings of a block's registers, which begin at that index.
func (q *modbusRequest) take(b *ballot, replies [][]uint16, from int, readings []line.Reading) {
	id := b.registers[0].Unit
	q.takes += time.Duration(q.requestsFor(b.registers[0])) * q.tripTo(id)
	q.blank = q.blank || slices.ContainsFunc(replies, func(words []uint16) bool { return isBlank(b.want.table, words...) })
	chosen, words, err := b.count(replies)
	untidy := q.units[id].isUntidy()
	for i, r := range b.registers {
		if err != nil {
			readings[i] = line.Unknown(err)
			continue
		}
		readings[i] = chosen[i]
		readings[i].Untidy = untidy
		if q.cache == nil { // Otherwise the heartbeat's read dates it.
			readings[i].HeldUp, readings[i].Cached = q.heldUp, r.Poll
		} else if q.cache[from+i].see(r, b.want.span, words[i], q.seen.asked) {
			q.turnedBlank = true
		}
	}
}
