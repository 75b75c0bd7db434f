package publish

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/simonvetter/modbus"

	"halden.example/bracket/internal/testkit/testtool"
)

// serving returns what connects a master of another make.
func serving(t *testing.T, most int) func() *modbus.ModbusClient {
	t.Helper()
	listener := testtool.MustGet(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	go newMasters(most, newRegisters(new(Outlet), NewFollower(nil, []Row{{Unit: 1}})).respond).serve(listener)
	return func() *modbus.ModbusClient {
		master := testtool.MustGet(modbus.NewClient(&modbus.ClientConfiguration{URL: "tcp://" + listener.Addr().String(), Timeout: time.Minute}))
		testtool.Must(t, master.Open())
		t.Cleanup(func() { _ = master.Close() })
		return master
	}
}

func TestMasterThatLeaksConnectionsLosesOnlyItsIdleOnes(t *testing.T) {
	const most = 5
	connect := serving(t, most)
	steady := connect()
	for leaked := range 4 * most {
		for name, master := range map[string]*modbus.ModbusClient{"a new": connect(), "the steady": steady} {
			if values, err := master.ReadRegisters(0, 8, modbus.INPUT_REGISTER); len(values) != 8 {
				t.Fatalf("after %d leaks, %s connection got %v", leaked, name, err)
			}
		}
	}
}

func TestOnlyWholeReadsOfRegistersAreServed(t *testing.T) {
	master := serving(t, 1)()
	_, half := master.ReadRegisters(1, 1, modbus.HOLDING_REGISTER)
	_, coil := master.ReadCoil(0)
	if write := master.WriteRegister(0, 1); !errors.Is(half, modbus.ErrIllegalDataAddress) || !errors.Is(coil, modbus.ErrIllegalFunction) || !errors.Is(write, modbus.ErrIllegalFunction) {
		t.Errorf("half a number got %v, a coil %v, and a write %v", half, coil, write)
	}
	if values, err := master.ReadRegisters(0, 8, modbus.HOLDING_REGISTER); len(values) != 8 || values[6] != 65535 {
		t.Errorf("a point with no reply read as %v, %v", values, err)
	}
}
