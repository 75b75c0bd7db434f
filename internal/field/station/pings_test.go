package station

import (
	"testing"
	"time"
)

// redialsBeside has each link lead to one of these servers for two minutes. They answer every ping.
func redialsBeside(serving bool, servers ...int) int {
	y := &yard{}
	y.start(Config{Stations: []string{"s"}, Servers: len(servers), Driver: y, Uplink: y})
	for range 1200 {
		for link, server := range servers {
			answer := status(server)
			answer.Serving = serving
			y.Receive(y.now, link, answer)
		}
		y.pass(100 * time.Millisecond)
	}
	return len(y.redialed) / len(servers)
}

func TestHostLooksElsewhereOnlyIfNoneServesAndThereMayBeOthers(t *testing.T) {
	const backingOff = 6 // after 3, 9, 21, 45, 75 and 105 s
	for _, c := range []struct {
		serving bool
		servers []int
		want    int
	}{
		{false, []int{0}, backingOff},
		{false, []int{0, 1}, backingOff},
		{false, []int{0, 0, 0}, backingOff},
		{false, []int{0, 1, 2}, 0},
		{true, []int{0}, 0},
	} {
		if got := redialsBeside(c.serving, c.servers...); got != c.want {
			t.Errorf("%+v: each link was dialled again %d times", c, got)
		}
	}
}

func TestKnownBugLinkThatIsOnlyQueuedIsDialledAgain(t *testing.T) {
	y := newYard()
	y.pass(redialAfter)
	y.Receive(y.now, y.inUse, status(y.inUse)) // The line is working through its queue, and the spares' pings are further back.
	if y.pass(redialAfter / 2); len(y.redialed) == 0 {
		t.Error("no link was dialled again, so update docs/known-issues.md")
	}
}
