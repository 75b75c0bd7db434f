package planner

import (
	"fmt"
	"sync/atomic"
	"testing"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/interval"
)

// trueSamples judges the short cuts that prove more than the slow twin would, by the plant's own clocks.
type trueSamples struct {
	readCounter
	*plant
	instant evidence.Instant
	tighter int
	err     error
}

func (c *trueSamples) Joined(a tally.Arithmetic, view evidence.View, sensors []int32, joined interval.Interval) {
	holdsAllOf := func(v *evidence.View) bool {
		all := a.None()
		for _, sensor := range sensors {
			have, _, _ := v.At(sensor)
			all = a.Join(all, a.Term(sensor, have))
		}
		return joined.Lo <= all.Lo+1e-9 && joined.Hi >= all.Hi-1e-9
	}
	if holdsAllOf(&view) {
		return
	}
	c.tighter++
	period := c.store.SampleGroup(c.store.Sensor(sensors[0]).SampleGroup).Period
	current, alone := c.stations[c.store.StationOf(sensors[0])].readAt(c.instant.At).Sample(period), view
	if alone.First, alone.Last = current, current; view.First < view.Last && holdsAllOf(&alone) {
		return
	}
	c.err = fmt.Errorf("sensors %v gave %v at %+v, in sample %d of %d to %d", sensors, joined, c.instant, current, view.First, view.Last)
}

// A remembered part keeps the bounds that its station's clock had when it was read. A later frame can widen those for the same instant.
func TestShortCutThatProvesMoreThanTheTwinRestsOnTheTrueSample(t *testing.T) {
	var tighter atomic.Int64
	t.Cleanup(func() { t.Logf("%d short cuts proved more", tighter.Load()) })
	for seed := *firstSeed + 22; seed < *firstSeed+22+*twinSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := new(trueSamples)
			err := onField(seed, (*plant).someQuestionOfRatings, func(p *plant, _ toldNeeds, text string) error {
				r, g := p.unreadRound(text)
				c.plant, c.instant, r.witness = p, r.instant, c
				p.reader.readAll(p.now, r, g)
				return c.err
			})
			if tighter.Add(int64(c.tighter)); err != nil {
				t.Error(err)
			} else if seed == 22 && c.tighter == 0 {
				t.Error("no short cut proved more")
			}
		})
	}
}
