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

func TestControlsReportCountsForABooleanOnlyOnceABirthRepeatsIt(t *testing.T) {
	for name, c := range map[string]struct {
		options     string
		deaf, agree bool
	}{
		"may never be asked":                  {options: "m&rebirth=wait"},
		"ignores requests":                    {options: "m", deaf: true},
		"was once born with the same boolean": {options: "m", agree: true},
	} {
		n := &terseNode{source: metricSource + c.options, control: sparkplug.RebirthName, controlHasZero: true, deaf: c.deaf}
		n.start()
		n.live(time.Minute)
		if n.send("NDATA", n.metric("", 1)); c.agree {
			n.value = 1
			n.live(time.Minute)
			n.send("NDATA", n.metric("", 0))
		}
		for range 40 {
			if n.shows(1 - n.value) {
				t.Fatalf("a node that %s passed off its control's value", name)
			}
			n.live(time.Second)
		}
	}
}

func TestMetricWithAliasZeroIsRead(t *testing.T) {
	const stated = "\tstandard_controls"
	for name, c := range map[string]struct {
		options, control string
		gap              time.Duration
		mostBirths       int
	}{
		"by a birth at each change":    {"m", sparkplug.RebirthName, 10 * time.Second, 24},
		"by a number that is no bdSeq": {"m", sparkplug.LifeName, time.Second, 2},
		"by its fact":                  {"m" + stated, sparkplug.RebirthName, 0, 2},
		"by its fact, with no births":  {"m&rebirth=wait" + stated, sparkplug.RebirthName, 0, 1},
	} {
		n := &terseNode{source: metricSource + c.options, control: c.control}
		n.start()
		n.live(10 * time.Second)
		for step := range 20 {
			n.change(1 - n.value)
			if n.live(c.gap); !n.shows(n.value) || n.births > c.mostBirths {
				t.Fatalf("%s, step %d gave %s after %d births", name, step, n.shown(n.source), n.births)
			}
		}
	}
}
