package sim

import (
	"math"
	"testing"
	"time"

	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/sensorwire"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
)

type countingPath struct {
	device string
	sent   int
}

func (p *countingPath) Send([]byte)                  { p.sent++ }
func (p *countingPath) SpeaksFor(device string) bool { return device == p.device }

func TestARemoteDeviceIsAnsweredOnItsLatestConnectionBeforeTimeZero(t *testing.T) {
	sensor := inventory.Sensor{
		ID: "a", Station: "s", Quantity: "q", Limits: interval.Interval{Hi: 1}, Source: "sensor://pole/a",
		Period: time.Second, MaxRate: math.Inf(1), Cost: 1, Latency: 10 * time.Millisecond,
	}
	v := testtool.MustGet(inventory.New([]inventory.Sensor{sensor}, nil))
	f := NewField(clock.Time(-time.Minute), Config{
		Inventory: v, Truth: []workload.Series{{Values: []float64{0}}}, Servers: 1, Uplink: new(streamer), SensorLink: &SensorLink{Remote: true},
	})
	driver{f}.Enrol(0, []wire.Spec{sensor.Spec()}, []int{-1})
	hello := (&sensorwire.Message{Kind: sensorwire.Hello, Device: "pole", KeepAlive: 1000}).Append(nil)
	first, second, stranger := &countingPath{device: "pole"}, &countingPath{device: "pole"}, &countingPath{device: "other"}
	for _, from := range []*countingPath{first, second, stranger} {
		f.Hear(f.now, from, hello)
		f.catchUp(f.now.Add(100 * time.Millisecond))
	}
	if priced := f.Totals().Datagrams; first.sent != 1 || second.sent != 1 || stranger.sent != 0 || priced != 4 {
		t.Errorf("the connections got %d, %d and %d datagrams and %d were priced, want 1, 1, 0 and 4", first.sent, second.sent, stranger.sent, priced)
	}
}
