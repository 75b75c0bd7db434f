package device

import (
	"context"
	"fmt"
	"slices"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/inventory/source"
	"halden.example/bracket/internal/wire"
)

// modbusRequest reads the neighbouring registers of one unit and table.
type modbusRequest struct {
	*modbus
	// registers are in order of their spans.
	registers []source.Register
	onDemand  bool
	// refusals has the spans that are asked for in halves, and failing those that cannot be halved.
	refusals  map[source.Span]refusal
	failing   map[source.Span]bool
	heartbeat heartbeat
	// blank says that a reply since the heartbeat's was all zeros or all ones.
	blank bool
	run   blankRun
}

func (m *modbus) prepare(request *source.Request) asker {
	q := &modbusRequest{
		modbus: m, registers: sourcesOf[source.Register](request), onDemand: request.Kind == wire.Live,
		refusals: map[source.Span]refusal{}, failing: map[source.Span]bool{},
	}
	return q.ask
}

func sourcesOf[T source.Source](request *source.Request) []T {
	sources := make([]T, len(request.Sources))
	for i, s := range request.Sources {
		sources[i] = s.(T)
	}
	return sources
}

func (q *modbusRequest) ask(ctx context.Context, readings []Reading) error {
	within := q.registers[0].Heartbeat.Within
	if within == 0 {
		return q.readOrHalve(ctx, q.registers, readings)
	}
	run := q.run
	q.run = blankRun{} // Any read that does not extend it ends it.
	// The heartbeat goes first, so that the values are no older than what it shows.
	asked := clock.Now()
	beat, err := q.readHeartbeat(ctx)
	if err != nil {
		return err
	}
	if err := q.heartbeat.observe(beat, asked, clock.Now(), within); err != nil {
		return err
	}
	values := slices.Clone(readings)
	q.blank = false
	err = q.readOrHalve(ctx, q.registers, values)
	// A gateway may blank a dead device's registers, and do so between two requests. The heartbeat's fall is then no beat.
	if q.blank {
		if err != nil {
			return err
		}
		after, err := q.readHeartbeat(ctx)
		if err != nil {
			return err
		}
		if after == beat {
			q.run = run.extended(beat, values)
		}
		if (isBlank(beat) || isBlank(after)) && !q.run.toggles {
			return askAgain{errBlank, pauseFor(within), within}
		}
	}
	for i, r := range values {
		if readings[i] = r; q.onDemand {
			readings[i].Age = asked.Sub(q.heartbeat.changedAfter)
		}
	}
	return err
}

func (q *modbusRequest) readHeartbeat(ctx context.Context) (uint16, error) {
	r := q.registers[0]
	words, err := q.read(ctx, r.Unit, r.Heartbeat.Table, source.Span{First: r.Heartbeat.Address, End: r.Heartbeat.Address + 1})
	if err != nil {
		return 0, fmt.Errorf("reading its heartbeat: %w", err)
	}
	return words[0], nil
}

// readOrHalve gets past a unit's limit on the size of a read, and keeps one wrong address from costing its neighbours their values.
func (q *modbusRequest) readOrHalve(ctx context.Context, registers []source.Register, readings []Reading) error {
	span := registers[0].Span()
	divisible := span != registers[len(registers)-1].Span()
	for _, r := range registers {
		span = span.Join(r.Span())
	}
	if !divisible || !q.refusals[span].stands() {
		words, err := q.read(ctx, registers[0].Unit, registers[0].Table, span)
		switch {
		case err == nil:
			for i, r := range registers {
				readings[i] = reading(r.Decode(span.First, words))
				readings[i].step = r.Step(span.First, words)
			}
			if q.blank = q.blank || isBlank(words...); q.failing[span] {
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
				readings[i] = unknown(err)
			}
			return nil
		}
		q.refusals[span] = q.refusals[span].repeated()
	}
	half := len(registers) / 2
	if err := q.readOrHalve(ctx, registers[:half], readings[:half]); err != nil {
		return err
	}
	return q.readOrHalve(ctx, registers[half:], readings[half:])
}
