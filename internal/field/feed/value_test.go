package feed

import (
	"fmt"
	"math"
	"testing"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/wire"
)

func TestValueIsDroppedOnlyIfItIsSurelyOlder(t *testing.T) {
	const doubt = 0
	for name, c := range map[string]struct {
		first, second string
		stops         int
		want          float64
	}{
		"a padded age":                {``, `,"age_ms":2000`, 0, doubt},
		"a stated margin":             {``, `,"age_ms":2000,"margin_ms":1500`, 0, doubt},
		"a margin too small to count": {``, `,"age_ms":2000,"margin_ms":500`, 0, 1},
		"an age that spans a stop":    {``, `,"age_ms":2000,"margin_ms":0`, 1, doubt},
		"a late value after a padded": {`,"age_ms":2000`, `,"age_ms":1500,"margin_ms":0`, 0, doubt},
		"a steady lag":                {`,"age_ms":2000`, `,"age_ms":2300`, 0, 2},
		"a steady margin":             {`,"age_ms":2000,"margin_ms":2000`, `,"age_ms":2010,"margin_ms":2000`, 0, 2},
		"a new value after a stop":    {``, ``, 1, 2},
	} {
		y := newYard(specs(wire.Periodic, "a?heartbeat_ms=60000"))
		y.sampler.AskAgain = y.AskAgain
		y.pass(5 * time.Second)
		y.write(`{"key":"a","value":1` + c.first + `}`)
		y.pass(time.Second)
		y.write(`{"key":"a","value":2` + c.second + `}`)
		y.stops, y.latest[0] = c.stops, doubt
		if y.pass(3 * time.Second); y.latest[0] != c.want || (len(y.written) == 1) != (c.want == doubt) {
			t.Errorf("%s gave %v, want %v; the station wrote %q", name, y.latest[0], c.want, y.written)
		}
		y.write(`{"key":"a","value":3}`)
		if y.pass(time.Second); y.latest[0] != 3 {
			t.Errorf("after %s, a new value gave %v", name, y.latest[0])
		}
	}
}

func TestDeviceDoubtsWhatItsClockCannotOrder(t *testing.T) {
	const second = clock.Time(time.Second)
	for name, c := range map[string]struct {
		slip    time.Duration
		emptyAt clock.Time
		age     int
	}{
		"an older value after a correction": {time.Second, 10 * second, 8600},
		"a newer value across a stop":       {8 * time.Second, 10 * second, 9500},
		"a line that waited for a pause":    {0, second, 5000},
	} {
		asked := 0
		in := NewInput(0, func(string) error { return nil }, func([]byte) { asked++ })
		in.Take(Event{Kind: Empty, At: second})
		in.Take(Event{Kind: Wrote, At: second, Data: []byte(`{"key":"a","value":1}` + "\n")})
		in.Take(Event{Kind: Empty, At: second})
		in.Slip(9*second, c.slip)
		in.Take(Event{Kind: Empty, At: c.emptyAt})
		in.Take(Event{Kind: Wrote, At: 10 * second, Data: fmt.Appendf(nil, `{"key":"a","value":2,"age_ms":%d,"margin_ms":0}`+"\n", c.age)})
		in.Value(10*second, "a")
		if got, _ := in.Value(10*second, "a"); !math.IsNaN(got) || asked != 1 {
			t.Errorf("%s gave %v, and %d requests", name, got, asked)
		}
	}
}
