package device

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log"
	"slices"
	"time"

	"github.com/simonvetter/modbus"

	"halden.example/bracket/internal/inventory/source"
)

// maxWords is the most registers that Modbus lets one request read.
const maxWords = 125

type modbusConnection struct {
	client    *modbus.ModbusClient
	registers []source.Register
	blocks    []block
}

// block is one request: registers from first up to but excluding end.
type block struct {
	input      bool
	first, end int
	points     []int
}

func blockOf(point int, r source.Register) block {
	return block{r.Input, int(r.First), int(r.First) + r.Words(), []int{point}}
}

// planBlocks joins neighbouring registers. It never reads across a gap, which a device may refuse,
// and never divides a number, whose halves could then come from different measurements.
func planBlocks(registers []source.Register) []block {
	singles := make([]block, len(registers))
	for i, r := range registers {
		singles[i] = blockOf(i, r)
	}
	slices.SortFunc(singles, func(a, b block) int {
		return cmp.Or(cmp.Compare(a.table(), b.table()), cmp.Compare(a.first, b.first))
	})
	blocks := singles[:1]
	for _, b := range singles[1:] {
		if last := &blocks[len(blocks)-1]; b.input == last.input && b.first <= last.end && b.end-last.first <= maxWords {
			last.end, last.points = max(last.end, b.end), append(last.points, b.points...)
		} else {
			blocks = append(blocks, b)
		}
	}
	return blocks
}

func (b block) table() modbus.RegType {
	if b.input {
		return modbus.INPUT_REGISTER
	}
	return modbus.HOLDING_REGISTER
}

func dialModbus(unit source.Unit, registers []source.Register, wait time.Duration) (connection, error) {
	client, err := modbus.NewClient(&modbus.ClientConfiguration{URL: "tcp://" + unit.Address, Timeout: wait, Logger: log.New(io.Discard, "", 0)})
	if err != nil {
		return nil, err
	}
	if err := errors.Join(client.SetUnitId(unit.ID), client.Open()); err != nil {
		return nil, err
	}
	return &modbusConnection{client, registers, planBlocks(registers)}, nil
}

func (c *modbusConnection) read(ctx context.Context, deliver func(int, Reading)) error {
	for _, b := range c.blocks {
		if err := c.readBlock(ctx, b, deliver); err != nil {
			return err
		}
	}
	return nil
}

func (c *modbusConnection) readBlock(ctx context.Context, b block, deliver func(int, Reading)) error {
	if ctx.Err() != nil {
		return nil // Nothing is outstanding, so the connection can serve the next read.
	}
	raw, err := c.client.ReadRawBytes(uint16(b.first), uint16(2*(b.end-b.first)), b.table())
	if err != nil && !slices.Contains(requestRefusals, err) {
		return err
	}
	for _, point := range b.points {
		r := c.registers[point]
		switch {
		case err == nil:
			value, cause := r.Decode(raw[2*(int(r.First)-b.first):])
			deliver(point, Reading{value, cause})
		case len(b.points) == 1:
			deliver(point, unknown(err))
		default:
			// One wrong address must not cost its neighbours their values.
			if err := c.readBlock(ctx, blockOf(point, r), deliver); err != nil {
				return err
			}
		}
	}
	return nil
}

// requestRefusals are the exception replies that concern one request, and not the whole device.
var requestRefusals = []error{modbus.ErrIllegalFunction, modbus.ErrIllegalDataAddress, modbus.ErrIllegalDataValue, modbus.ErrServerDeviceFailure}

func (c *modbusConnection) close() { _ = c.client.Close() }
