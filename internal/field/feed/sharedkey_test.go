package feed

import (
	"math"
	"testing"
	"time"

	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/wire"
)

// At level 1 a sensor's facts come beside its row, and not in it.
func TestKnownBugSharedKeyDoesNotCountAtLevel1(t *testing.T) {
	for assume, known := range map[string]bool{"shared_key": true, "": false} {
		list := specs(wire.Periodic, "a", "a")
		list[0].Assume, list[1].Assume, list[1].ID = assume, assume, "other"
		y := newYard(list)
		y.stated = source.SharedKey
		y.pass(time.Second)
		y.write(`{"key":"a","value":1}`)
		if y.pass(2 * time.Second); (y.latest[0] == 1) != known || math.IsNaN(y.latest[0]) == known {
			t.Errorf("with %q in its row it read %v, so its known issue may have gone", assume, y.latest[0])
		}
	}
}
