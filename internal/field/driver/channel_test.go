package driver

import (
	"testing"
	"time"

	"halden.example/bracket/internal/field/device"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

func TestJumpThatACacheExplainsIsNoSample(t *testing.T) {
	spec := wire.Spec{Max: 1e9, Period: time.Second, MaxRate: 1, Source: "modbus://meter"}
	for name, c := range map[string]struct {
		values []float64
		// cached has each value's seconds in the cache, and want says which are samples (.) and which are not (X).
		cached, want string
	}{
		"sound polls":  {[]float64{0, 1, 2, 3}, "3333", "...."},
		"missed polls": {[]float64{0, 0, 0, 0, 4, 5, 6}, "1234111", "....X.."},
		"a real jump":  {[]float64{0, 1, 50, 51, 52}, "22222", "..X.."},
		"no cache":     {[]float64{0, 1, 50}, "000", "..."},
	} {
		s, got := spacingOf(spec), ""
		for i, value := range c.values {
			at := clock.StartOf(int64(i), spec.Period)
			err := s.judge(int64(i), device.Reply{Asked: at, Answered: at}, device.Reading{Value: 0.8 * value, Cached: time.Duration(c.cached[i]-'0') * time.Second})
			got += map[bool]string{true: ".", false: "X"}[err == nil]
		}
		if got != c.want {
			t.Errorf("%s gave %s, want %s", name, got, c.want)
		}
	}
}
