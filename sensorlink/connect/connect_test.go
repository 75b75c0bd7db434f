package connect

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/sensorwire"
	"halden.example/bracket/sensorlink"
)

func TestGoodbyeEndsALongBackoffUnlessItComesAtOnce(t *testing.T) {
	const backoff = time.Minute
	orders := (&sensorwire.Message{Kind: sensorwire.Orders, Session: 1}).Append(nil)
	for name, c := range map[string]struct {
		last         []byte
		lasted, want time.Duration
	}{
		"a goodbye":          {sensorwire.Goodbye(), 2 * time.Second, firstPause},
		"a goodbye at once":  {sensorwire.Goodbye(), firstPause, backoff},
		"a short connection": {orders, 2 * time.Second, backoff},
		"a long connection":  {orders, time.Hour, firstPause},
		"a long silence":     {nil, time.Hour, backoff},
	} {
		if got := pauseAfter(c.last, c.lasted, backoff); got != c.want {
			t.Errorf("after %s the pause is %v, want %v", name, got, c.want)
		}
	}
}

func TestDeviceSamplesWhileItHasNoConnection(t *testing.T) {
	const wanted = 3
	samples, enough := 0, make(chan struct{})
	device, err := sensorlink.NewDevice(sensorlink.Config{Name: "d", Read: func(string) (float64, time.Duration) {
		if samples++; samples == wanted {
			close(enough)
		}
		return 1, 0
	}})
	if err != nil {
		t.Fatal(err)
	}
	setup := sensorwire.Message{Kind: sensorwire.Setup, Session: 1, Clock: 1000, Points: []sensorwire.Point{{Name: "a", Period: 50, Heartbeat: 150, Max: 2, Step: 1}}}
	device.Receive(now(), setup.Append(nil))
	(&runner{device: device}).sampleDuring(func() {
		select {
		case <-enough:
		case <-time.After(30 * time.Second):
		}
	})
	if samples < wanted {
		t.Errorf("it took %d samples", samples)
	}
}
