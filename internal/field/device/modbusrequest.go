package device

import (
	"context"
	"fmt"
	"time"

	"halden.example/bracket/internal/inventory/source"
)

// refusalsLast is how long a refused span is asked for in halves. Some refusals pass, as when a device is starting.
const refusalsLast = 10 * time.Minute

// modbusRequest reads the neighbouring registers of one unit and table.
type modbusRequest struct {
	*modbus
	// registers are in order of their spans.
	registers []source.Register
	refusedAt map[source.Span]time.Time
	heartbeat heartbeat
}

func (m *modbus) prepare(request *source.Request) asker {
	q := &modbusRequest{modbus: m, registers: sourcesOf[source.Register](request), refusedAt: map[source.Span]time.Time{}}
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
	// The heartbeat goes first, so that the values are no older than what it shows.
	if r := q.registers[0]; r.Heartbeat != (source.Heartbeat{}) {
		asked := time.Now()
		words, err := q.read(ctx, r.Unit, r.Heartbeat.Table, source.Span{First: r.Heartbeat.Address, End: r.Heartbeat.Address + 1})
		if err != nil {
			return fmt.Errorf("reading its heartbeat: %w", err)
		}
		if err := q.heartbeat.observe(words[0], asked, time.Now(), r.Heartbeat.Within); err != nil {
			return err
		}
	}
	return q.readOrHalve(ctx, q.registers, readings)
}

// readOrHalve gets past a unit's limit on the size of a read, and keeps one wrong address from costing its neighbours their values.
func (q *modbusRequest) readOrHalve(ctx context.Context, registers []source.Register, readings []Reading) error {
	span := registers[0].Span()
	divisible := span != registers[len(registers)-1].Span()
	for _, r := range registers {
		span = span.Join(r.Span())
	}
	if !divisible || time.Since(q.refusedAt[span]) > refusalsLast {
		words, err := q.read(ctx, registers[0].Unit, registers[0].Table, span)
		switch {
		case err == nil:
			for i, r := range registers {
				readings[i] = reading(r.Decode(span.First, words))
			}
			return nil
		case !concernsSpan(err):
			return err
		case !divisible:
			for i := range registers {
				readings[i] = unknown(err)
			}
			return nil
		}
		q.refusedAt[span] = time.Now()
	}
	half := len(registers) / 2
	if err := q.readOrHalve(ctx, registers[:half], readings[:half]); err != nil {
		return err
	}
	return q.readOrHalve(ctx, registers[half:], readings[half:])
}
