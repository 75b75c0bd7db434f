package device

import (
	"bufio"
	"bytes"
	"io"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gopcua/opcua/ua"
	"github.com/otfabric/go-iec104/asdu"

	"halden.example/bracket/internal/inventory/source"
	"halden.example/bracket/internal/lab/testtool"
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
				for _, r := range s.read() {
					if r.Err != nil && strings.Contains(r.Err.Error(), "malformed reply") {
						t.Fatal(r.Err)
					}
				}
				time.Sleep(30 * time.Second)
			}
			expect(t, s.read(), 20.0, 400.0)
		})
	})
}

// The frames are looked at on the library's goroutine, where a panic would end the station.
func FuzzRTUFrame(f *testing.F) {
	request := asdu.New(asdu.CauseActivation, 1, asdu.Interrogation{Qualifier: asdu.QOIStation})
	for _, a := range replyTo(request, 0, float(1, 7), asdu.Bitstring32{IOA: 1}, asdu.MeasuredNormalized{IOA: 1}) {
		raw, _ := a.Encode(asdu.IEC104)
		f.Add(raw)
	}
	parsed, _ := source.Parse("iec104://rtu/1/1?scale=3")
	f.Fuzz(func(t *testing.T, raw []byte) {
		a, err := asdu.Decode(raw, asdu.IEC104)
		if err != nil {
			return
		}
		if _, replies := subjectOf(a); !replies {
			return
		}
		reply := rtuReply{request: request, cause: asdu.CauseInterrogatedStation, all: &underway{}, confirmed: true}
		if reply.add(rtuFrame{ASDU: a}); slices.ContainsFunc(reply.data, func(a *asdu.ASDU) bool { return a.Cause != reply.cause || !isData(a) }) {
			t.Errorf("%v was taken for interrogated data", a)
		}
		for _, object := range a.Objects {
			checkFiniteOrUnknown(t, objectReading(object, parsed.(source.Object)))
		}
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
		span := source.Span{End: 5}
		if bits, err := wordsOf(got, source.Coils, span); err == nil && (len(bits) != 5 || slices.Max(bits) > 1) {
			t.Errorf("five coils are %v", bits)
		}
		words, err := wordsOf(got, source.HoldingRegisters, span)
		for i := 0; err == nil && i < len(registers); i++ {
			checkFiniteOrUnknown(t, reading(registers[i].Decode(0, words)))
		}
	})
}

func checkFiniteOrUnknown(t *testing.T, r Reading) {
	t.Helper()
	if (r.Err != nil) != math.IsNaN(r.Value) || math.IsInf(r.Value, 0) || r.Age < 0 {
		t.Errorf("it gave %+v", r)
	}
}

// The library decodes an OPC UA value, and the station judges its type, status and stamps.
func FuzzOPCUAValue(f *testing.F) {
	now := time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
	f.Add(uint8(0), math.Float64bits(95.1), uint32(0), int64(0))
	f.Add(uint8(3), uint64(1<<63), uint32(ua.StatusGoodClamped), int64(time.Hour))
	node := testtool.MustGet(source.Parse("opc.tcp://plc?node=i=1&scale=1e9")).(source.Node)
	f.Fuzz(func(t *testing.T, kind uint8, bits uint64, status uint32, age int64) {
		values := []any{math.Float64frombits(bits), math.Float32frombits(uint32(bits)), bits, int64(bits), int8(bits), bits&1 == 1, "7", []uint64{bits}, ua.StatusCode(bits), now}
		data := &ua.DataValue{Value: ua.MustVariant(values[int(kind)%len(values)]), Status: ua.StatusCode(status), SourceTimestamp: now.Add(-time.Duration(age))}
		r := opcuaReading(data, node, serverClock{repliedAt: now}, time.Second)
		if checkFiniteOrUnknown(t, r); r.Err == nil && (status>>30 != 0 || int(kind)%len(values) > 5 || time.Duration(age).Abs() > time.Second) {
			t.Errorf("%+v passed for %v", data, r.Value)
		}
	})
}
