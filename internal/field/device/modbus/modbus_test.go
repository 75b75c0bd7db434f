package modbus

import (
	"fmt"
	"math"
	"syscall"
	"testing"

	"halden.example/bracket/internal/testkit/devicetest"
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
	devicetest.Expect(t, openPatient(t, sources...).Read(), want...)
}

func TestModbusUnknownsSpareTheirNeighbours(t *testing.T) {
	t.Parallel()
	server := devicetest.Modbus(t)
	server.Do("set 1 holding 294 uint32 abcd %d", uint32(math.MaxUint32))
	server.Do("set 1 holding 296 float32 abcd nan")
	server.Do("set 1 holding 299 int16 abcd -50")
	at := "modbus://" + server.Address + "/holding/"
	readings := openPatient(t, at+"294?type=uint32", at+"298?type=int16", at+"299?type=int16&scale=0.5",
		at+"300?type=int16", at+"296?type=float32", at+"299?type=int16&scale=1e18").Read()
	devicetest.Expect(t, readings, "no-data", 0.0, -25.0, "illegal data address", "NaN", -5e19)
}

func TestModbusCoilsDiscreteInputsAndBits(t *testing.T) {
	t.Parallel()
	server := devicetest.Modbus(t)
	server.Do("set-bit 1 coil 9 1")
	server.Do("set-bit 1 discrete 2 1")
	server.Do("set 1 holding 5 uint16 abcd %d", 1<<14)
	at := "modbus://" + server.Address
	sources := []string{at + "/holding/5?bit=14", at + "/holding/5?bit=13", at + "/discrete/2", at + "/discrete/3?scale=-1&offset=1"}
	for address := range 11 {
		sources = append(sources, fmt.Sprint(at, "/coil/", address))
	}
	devicetest.Expect(t, openPatient(t, sources...).Read(), 1.0, 0.0, 1.0, 1.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 1.0, 0.0)
}

func TestModbusRTUFrames(t *testing.T) {
	t.Parallel()
	server := devicetest.ModbusRTU(t)
	server.Do("set 2 input 7 float32 abcd 95.1")
	at := "modbus://" + server.Address + "/input/"
	devicetest.Expect(t, openPatient(t, at+"7?type=float32&unit=2&framing=rtu", at+"400?type=int16&framing=rtu").Read(), 95.1, "illegal data address")
}

func TestModbusLateReplyDoesNotServeTheNextRead(t *testing.T) {
	t.Parallel()
	server := devicetest.Modbus(t)
	link := devicetest.NewSlowLink(t, server.Address)
	devicetest.TestLateReply(t, link, openHasty(t, "modbus://"+link.Address+"/holding/0?type=uint16"), func(value int) { server.Do("set 1 holding 0 uint16 abcd %d", value) })
}

func TestModbusDeviceHangsUpFreezesAndDies(t *testing.T) {
	t.Parallel()
	server := devicetest.Modbus(t)
	server.Do("set 1 input 7 uint16 abcd 42")
	register := "modbus://" + server.Address + "/input/7?type=uint16"
	patient, hasty := openPatient(t, register), openHasty(t, register)
	devicetest.Expect(t, patient.Read(), 42.0)
	server.Do("hang-up")
	devicetest.Expect(t, patient.Read(), 42.0)

	server.Signal(syscall.SIGSTOP)
	devicetest.Expect(t, hasty.Read(), "no reply in time")
	server.Signal(syscall.SIGCONT)
	devicetest.Expect(t, devicetest.Eventually(t, hasty), 42.0)

	server.Signal(syscall.SIGKILL)
	devicetest.Expect(t, patient.Read(), "connection re")
}
