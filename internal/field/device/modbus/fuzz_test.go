package modbus

import (
	"bufio"
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/testkit/devicetest"
	"halden.example/bracket/internal/testkit/testtool"
)

// Whatever bytes come before a reply, a read neither panics nor hangs, and the line recovers.
func FuzzModbusNoise(f *testing.F) {
	for _, noise := range [][]byte{nil, {1, 3, 0xff}, {1, 0x83, 5, 0x81, 0x33}, {0, 0, 0, 0, 0, 3, 1, 0x83, 2}, {1, 3, 0, 20, 0, 1}} {
		f.Add(noise, true)
		f.Add(noise, false)
	}
	f.Fuzz(func(t *testing.T, noise []byte, rtu bool) {
		withGateway(t, func(t *testing.T, g *gateway) {
			g.rtu = rtu
			noisy := 2
			g.serve = func(q query) []byte {
				if noisy--; noisy >= 0 {
					g.write(noise[:min(len(noise), 600)])
				}
				return q.give(0)
			}
			s := g.open(t, "20?unit=1", "400?unit=1")
			for range 4 {
				for _, r := range s.Read() {
					if r.Err != nil && strings.Contains(r.Err.Error(), "malformed reply") {
						t.Fatal(r.Err)
					}
				}
				time.Sleep(30 * time.Second)
			}
			devicetest.Expect(t, s.Read(), 20.0, 400.0)
		})
	})
}

// A frame is decoded whole or not at all, and any register in it is a finite value or has a cause.
func FuzzModbusFrame(f *testing.F) {
	reply := frame{unit: 1, pdu: query{frame: frame{pdu: []byte{3}}, count: 5}.give(0x7ff0)}
	f.Add(rtuFraming{}.encode(&reply), true)
	f.Add(newTCPFraming().encode(&reply), false)
	f.Add([]byte{0, 0, 0, 0, 0, 3, 1, 0x83, 2}, false)
	var registers []source.Register
	for _, options := range []string{"int16&scale=0.1", "uint64&order=dcba&scale_register=4", "float32&scale=1e30", "float64&scale=1e9&offset=1", "int32&bit=31"} {
		registers = append(registers, testtool.MustGet(source.Parse("modbus://meter/holding/0?type="+options)).(source.Register))
	}
	f.Fuzz(func(t *testing.T, raw []byte, rtu bool) {
		in := bufio.NewReader(bytes.NewReader(raw))
		got, err := map[bool]framing{true: rtuFraming{}, false: &tcpFraming{}}[rtu].decode(in)
		rest := testtool.MustGet(io.ReadAll(in))
		if err != nil {
			if len(rest) != len(raw) {
				t.Errorf("a frame that failed took %d bytes", len(raw)-len(rest))
			}
			return
		}
		if rtu && !got.damaged && !bytes.Equal(append(rtuFraming{}.encode(&got), rest...), raw) {
			t.Errorf("it was decoded as %+v", got)
		}

		coils, five := block{source.Coils, source.Span{End: 5}}, block{source.HoldingRegisters, source.Span{End: 5}}
		if got.hasBytes(coils.bytes()) {
			if bits := wordsOf(got, coils); len(bits) != 5 || slices.Max(bits) > 1 {
				t.Errorf("five coils are %v", bits)
			}
		}
		for i := 0; got.hasBytes(five.bytes()) && i < len(registers); i++ {
			devicetest.CheckFiniteOrUnknown(t, line.ReadingOf(registers[i].Decode(0, wordsOf(got, five))))
		}
	})
}
