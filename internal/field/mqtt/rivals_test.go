package mqtt

import (
	"strings"
	"testing"
	"time"
)

func TestTwoPathsToOneEntryDoNotBothGiveItsValue(t *testing.T) {
	for _, c := range []struct {
		paths    [2]string
		believed [2]bool
	}{
		{[2]string{"l.0.v", "l[id=b].v"}, [2]bool{false, true}},
		{[2]string{"l.0.v&names=ignore", "l[id=b].v&user=u"}, [2]bool{false, true}},
		{[2]string{"[device=m].l[id=b].v", "l[id=b].v"}, [2]bool{true, false}},
		{[2]string{"l[name=B].v", "l[id=b].v"}, [2]bool{false, false}},
		{[2]string{"l.0.w", "l[id=b].v"}, [2]bool{true, true}},
		{[2]string{"l.0.v", "l[id=c].v"}, [2]bool{true, true}},
	} {
		b := newOddBroker("mqtt://b/t?json="+c.paths[0], "mqtt://b/t?json="+c.paths[1])
		b.run(2 * time.Second)
		b.publish("t", `{"device": "m", "l": [{"id": "b", "name": "B", "v": 2, "w": 2}, {"id": "c", "v": 2}]}`)
		b.run(time.Second)
		for i, path := range c.paths {
			if got := b.shown("mqtt://b/t?json=" + path); strings.HasPrefix(got, "2 of") != c.believed[i] {
				t.Errorf("among %v, %s gave %s", c.paths, path, got)
			}
		}
	}
}
