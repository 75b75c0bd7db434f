package driver

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/wire"
)

func TestSourceThatLacksItsFactIsNotReadOnASiteWithCredentials(t *testing.T) {
	const facts = "reports_loss sole_master"
	old, level1, level2 := wire.Levels{Lowest: 1, Highest: 2}, wire.Supported(), wire.Supported().From(wire.Level2)
	for name, c := range map[string]struct {
		server         wire.Levels
		assume, stated string
		isRead         bool
	}{
		"in force":                       {level2, facts, "", true},
		"lacking":                        {level2, "sole_master", "", false},
		"told beside the list":           {level1, "", facts, true},
		"told to be lacking":             {level1, "", "sole_master", false},
		"a server that can tell of none": {old, "", "", true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, sources := twoPoints["Modbus"](t)
			l, spec := startStationWith(t, Config{Levels: func() []wire.Levels { return []wire.Levels{c.server} }}), polled
			spec.Assume = c.assume
			if l.enrolLike(spec, sources[0]); c.stated != "" {
				l.order(wire.Order{Stated: &wire.SensorList{Digest: l.digest, Sensors: []wire.Spec{{Assume: c.stated}}}})
			}
			if l.stream(0); c.isRead {
				l.await(0, 10, nil)
			} else if time.Sleep(3 * period); l.devices.Traffic().Requests > 0 {
				t.Error("it was read")
			}
		})
	}
}
