package device

import (
	"fmt"
	"math"
	"syscall"
	"testing"

	"halden.example/bracket/internal/field/device/devicetest"
	"halden.example/bracket/internal/inventory/source"
	"halden.example/bracket/internal/lab/testtool"
)

func TestModbusTypesInAllFourOrders(t *testing.T) {
	t.Parallel()
	server := devicetest.Modbus(t)
	var sources []string
	var want []any
	for _, table := range []string{"holding", "input"} {
		address := 0
		for _, order := range []string{"abcd", "cdab", "badc", "dcba"} {
			for _, c := range []struct {
				kind  string
				words int
				value float64
			}{
				{"uint16", 1, 0x0102}, {"int16", 1, -0x0102}, {"uint32", 2, 0x81020304}, {"int32", 2, -0x01020304},
				{"uint64", 4, 0x01020304050607}, {"int64", 4, -0x01020304050607},
				{"float32", 2, 8623175}, {"float64", 4, 1234567890123457},
			} {
				value := c.value + float64(len(table))
				server.Do("set 2 %s %d %s %s %.0f", table, address, c.kind, order, value)
				sources = append(sources, fmt.Sprintf("modbus://%s/%s/%d?unit=2&type=%s&order=%s", server.Address, table, address, c.kind, order))
				want = append(want, value)
				address += c.words
			}
		}
	}
	expect(t, group(t, Options{Wait: patience}, sources...)[0].Read(t.Context()), want...)
}

func TestModbusUnknownsSpareTheirNeighbours(t *testing.T) {
	t.Parallel()
	server := devicetest.Modbus(t)
	server.Do("set 1 holding 294 uint32 abcd %d", uint32(math.MaxUint32))
	server.Do("set 1 holding 296 float32 abcd nan")
	server.Do("set 1 holding 299 int16 abcd -50")
	at := "modbus://" + server.Address + "/holding/"
	readings := group(t, Options{Wait: patience}, at+"294?type=uint32", at+"298?type=int16", at+"299?type=int16&scale=0.5",
		at+"300?type=int16", at+"296?type=float32", at+"299?type=int16&scale=1e18")[0].Read(t.Context())
	expect(t, readings, "no-data", 0.0, -25.0, "illegal data address", "NaN is not within", "-5e+19 is not within")
}

func TestModbusRequestsAreFewAndLegal(t *testing.T) {
	var registers []source.Register
	for address := range 101 {
		if address == 100 {
			address++
		}
		parsed, err := source.Parse(fmt.Sprintf("modbus://meter/holding/%d?type=float32", 2*address))
		testtool.Must(t, err)
		registers = append(registers, parsed.(source.Register))
	}
	got := ""
	for _, b := range planBlocks(registers) {
		got += fmt.Sprintf("[%d,%d)", b.first, b.end)
	}
	if want := "[0,124)[124,200)[202,204)"; got != want {
		t.Errorf("requests %s, want %s", got, want)
	}
}

func TestModbusLateReplyDoesNotServeTheNextRead(t *testing.T) {
	t.Parallel()
	server := devicetest.Modbus(t)
	testLateReply(t, server.Address, "modbus://%s/holding/0?type=uint16", func(value int) { server.Do("set 1 holding 0 uint16 abcd %d", value) })
}

func TestModbusDeviceHangsUpFreezesAndDies(t *testing.T) {
	t.Parallel()
	server := devicetest.Modbus(t)
	server.Do("set 1 input 7 uint16 abcd 42")
	register := "modbus://" + server.Address + "/input/7?type=uint16"
	patient, hasty := group(t, Options{Wait: patience}, register)[0], group(t, Options{}, register)[0]
	expect(t, patient.Read(t.Context()), 42.0)
	server.Do("hang-up")
	expect(t, patient.Read(t.Context()), 42.0)

	server.Signal(syscall.SIGSTOP)
	expect(t, hasty.Read(t.Context()), "no reply in time")
	server.Signal(syscall.SIGCONT)
	expect(t, eventually(t, hasty), 42.0)

	server.Signal(syscall.SIGKILL)
	expect(t, patient.Read(t.Context()), "connection re")
}
