package mqtt

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/field/mqtt/sparkplug"
)

// terseNode leaves out zeros. Neither its control nor its metric m shows an alias, and both are of one type.
type terseNode struct {
	*yard
	source, control string
	// controlHasZero says that m goes by its name.
	controlHasZero, deaf bool
	seq, value           uint64
	births               int
}

func (n *terseNode) start() {
	n.yard = newYard(n.source)
	n.beBorn()
}

func (n *terseNode) metric(name string, value uint64) []byte {
	if n.control == sparkplug.LifeName {
		return sized(2<<3|2, sized(1<<3|2, []byte(name)), whole(4, 4), whole(11, value))
	}
	return sized(2<<3|2, sized(1<<3|2, []byte(name)), whole(4, 11), whole(14, value))
}

func (n *terseNode) send(kind string, metrics ...[]byte) {
	n.sinceNoon = n.now.Sub(0)
	n.tell(Received, fromNode(kind, n.seq, append(metrics, whole(1, uint64(noon.Add(n.sinceNoon).UnixMilli())))...))
	n.seq = (n.seq + 1) % 256
}

func (n *terseNode) beBorn() {
	n.seq, n.rebirths, n.births = 0, 0, n.births+1
	n.send("NBIRTH", n.metric(n.control, 0), n.metric("m", n.value))
}

func (n *terseNode) change(value uint64) {
	if n.value = value; n.controlHasZero {
		n.send("NDATA", n.metric("m", value))
	} else {
		n.send("NDATA", n.metric("", value))
	}
}

func (n *terseNode) live(d time.Duration) {
	const beat = 250 * time.Millisecond
	for range d / beat {
		if n.pass(beat); n.rebirths > 0 && !n.deaf {
			n.beBorn()
		} else {
			n.send("NDATA")
		}
	}
}

func (n *terseNode) shows(value uint64) bool {
	return strings.HasPrefix(n.shown(n.source), fmt.Sprint(value, " of"))
}

func TestReportOfAControlWithAliasZeroIsNoOtherMetrics(t *testing.T) {
	for control, values := range map[string]uint64{sparkplug.RebirthName: 2, sparkplug.LifeName: 1} {
		n := &terseNode{source: metricSource + "m", control: control, controlHasZero: true, value: 1}
		n.start()
		random := rand.New(rand.NewPCG(1, 0))
		for step := range 300 {
			if n.live(time.Duration(random.IntN(3000)) * time.Millisecond); random.IntN(3) == 0 {
				n.change(1 - n.value)
			} else {
				n.send("NDATA", n.metric("", random.Uint64N(values)))
			}
			if n.shows(1 - n.value) {
				t.Errorf("at step %d, it got the value of %s", step, control)
				break
			}
		}
		if n.live(longestBirthGap); !n.shows(n.value) {
			t.Errorf("beside %s, it ended with %s", control, n.shown(n.source))
		}
	}
}

func TestMetricWithAliasZeroIsDoubtedOnlyOnce(t *testing.T) {
	for name, c := range map[string]struct {
		options string
		deaf    bool
		// It is read this long after the last of its first changes.
		first []uint64
		wait  time.Duration
	}{
		"obeys, and falls":   {"m", false, []uint64{0}, time.Second},
		"obeys, and rises":   {"m", false, []uint64{1}, time.Second},
		"ignores requests":   {"m", true, []uint64{0, 1}, 5 * time.Second},
		"may never be asked": {"m&rebirth=wait", false, []uint64{0, 1}, 0},
	} {
		for _, control := range []string{sparkplug.RebirthName, sparkplug.LifeName} {
			n := &terseNode{source: metricSource + c.options, control: control, deaf: c.deaf, value: 1 - c.first[0]}
			n.start()
			n.live(10 * time.Second)
			for _, value := range c.first {
				n.change(value)
			}
			n.live(c.wait)
			for step := range 2 * auditEvery / time.Second {
				if !n.shows(n.value) || n.births > 4 {
					t.Fatalf("at step %d beside %s, a node that %s gave %s after %d births", step, control, name, n.shown(n.source), n.births)
				}
				n.live(time.Second)
				n.change(1 - n.value)
			}
		}
	}
}
