package opcua

import (
	"math"
	"testing"
	"time"

	"github.com/gopcua/opcua/ua"

	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/testkit/devicetest"
	"halden.example/bracket/internal/testkit/testtool"
)

// The library decodes an OPC UA value, and the station judges its type, status and stamps.
func FuzzOPCUAValue(f *testing.F) {
	now := time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
	f.Add(uint8(0), math.Float64bits(95.1), uint32(0), int64(0))
	f.Add(uint8(3), uint64(1<<63), uint32(ua.StatusGoodClamped), int64(time.Hour))
	node := testtool.MustGet(source.Parse("opc.tcp://plc?node=i=1&scale=1e9")).(source.Node)
	f.Fuzz(func(t *testing.T, kind uint8, bits uint64, status uint32, age int64) {
		values := []any{math.Float64frombits(bits), math.Float32frombits(uint32(bits)), bits, int64(bits), int8(bits), bits&1 == 1, "7", []uint64{bits}, ua.StatusCode(bits), now}
		data := &ua.DataValue{Value: ua.MustVariant(values[int(kind)%len(values)]), Status: ua.StatusCode(status), SourceTimestamp: now.Add(-time.Duration(age))}
		r := new(history).judge(data, node, serverClock{repliedAt: now}, time.Second)
		if devicetest.CheckFiniteOrUnknown(t, r); r.Err == nil && (status>>30 != 0 || int(kind)%len(values) > 5 || time.Duration(age).Abs() > time.Second) {
			t.Errorf("%+v passed for %v", data, r.Value)
		}
	})
}
