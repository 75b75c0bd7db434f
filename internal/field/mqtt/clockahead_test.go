package mqtt

import (
	"fmt"
	"testing"
	"time"

	"halden.example/bracket/internal/model/inventory/source"
)

// The message was made a second ago.
func TestKnownBugClockThatIsAheadMakesADelayedMessageSeemNewer(t *testing.T) {
	const text, ahead = "mqtt://b/t?json=v&time=t", 900 * time.Millisecond
	y := newYard(text)
	y.tell(Received, publication("t", fmt.Appendf(nil, `{"v": 10, "t": %d}`, noon.Add(ahead-time.Second).UnixMilli())))
	v := y.values[source.FedOf(text).Address()]
	if age := y.now.Sub(v.After) + v.Age; v.Number != 10 || age > time.Second/2 {
		t.Errorf("it has %v with an age of %v, so its known issue may have gone", v.Number, age)
	}
}
