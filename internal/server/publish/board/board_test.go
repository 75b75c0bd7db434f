package board

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/testkit/testtool"
)

func boardOf(reply api.Reply, parts ...api.Part) Board {
	b := Board{}
	b.Take(&api.StandingStatus{Standing: api.Standing{Name: "q", EveryMs: 1000}, Reply: &reply, Parts: parts}, 0, 0)
	return b
}

func TestFloatsAreTheNearestOutside(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	values := []float64{0, 1, -1, 0.1, 1e-60, -1e-60, 1e39, -1e39, math.MaxFloat32, 16_777_217}
	for range 10_000 {
		values = append(values, random.NormFloat64()*math.Pow(10, float64(random.IntN(90)-45)))
	}
	for _, x := range values {
		b := boardOf(api.Reply{Status: api.Answer, Low: x, High: x}, api.Part{State: api.StateAnswered})
		registers := testtool.MustGet(b.Registers(0, blocks, 0, 4))
		low, high := floatAt(registers), floatAt(registers[2:])
		if !(low <= x && x <= high) || math.Nextafter32(float32(low), float32(high)) != float32(high) || float64(float32(x)) == x && low != high {
			t.Fatalf("%v became %v to %v", x, low, high)
		}
	}
}

func TestNoReadTakesPartOfAnInterval(t *testing.T) {
	b, now := boardOf(api.Reply{Status: api.Answer, Low: 1, High: 2}, api.Part{State: api.StateAnswered}), clock.Time(1200*time.Millisecond)
	const x = 0xffff
	noGroup := []uint16{x, x, x, x, 0, 6, x, 1}
	all := slices.Concat([]uint16{0x3f80, 0, 0x4000, 0, 1, 0, 13, 1}, noGroup, []uint16{x, x, x, x}, noGroup, []uint16{x, x})
	for first := range all {
		for end := first + 1; end <= len(all); end++ {
			cuts, meets := false, false
			for _, block := range blocks {
				taken := min(end, block.Address+4) - max(first, block.Address)
				cuts, meets = cuts || taken > 0 && taken < 4, meets || first < block.Address+BlockSize && block.Address < end
			}
			got, err := b.Registers(now, blocks, first, end-first)
			if (err != nil) != (cuts || !meets) || err == nil && !slices.Equal(got, all[first:end]) {
				t.Errorf("registers %d to %d gave %04x, %v", first, end-1, got, err)
			}
		}
	}
}

func TestStates(t *testing.T) {
	yes, others := api.Reply{Status: api.Answer, Verdict: api.Yes, Low: 1, High: 2}, api.Part{State: api.StateNo, Others: new(5)}
	for name, c := range map[string]struct {
		Board
		state, cause uint16
	}{
		"nothing heard":              {Board{}, 0, 3},
		"no":                         {boardOf(yes, api.Part{State: api.StateNo}), 2, 0},
		"pending":                    {boardOf(yes, api.Part{State: api.StatePending}), 3, 0},
		"one sensor holds":           {boardOf(yes, api.Part{Sensor: "s", State: api.StateHolds}, others), 4, 0},
		"one sensor cannot be told":  {boardOf(yes, api.Part{Sensor: "s", State: api.StateUnknown}, others), 0, 1},
		"a later release's state":    {boardOf(yes, api.Part{State: "shelved"}), 0, 1},
		"no bounds":                  {boardOf(*api.NoServerReply(), api.Part{State: api.StateUnknown}), 0, 1},
		"the group that has no name": {boardOf(api.Reply{Status: api.Answer, Groups: []api.Group{{Status: api.Answer}}}, api.Part{State: api.StateAnswered}), 0, 6},
	} {
		if got := testtool.MustGet(c.Registers(0, blocks, 4, 2)); got[0] != c.state || got[1] != c.cause {
			t.Errorf("%s: state and cause are %d", name, got)
		}
	}
}
