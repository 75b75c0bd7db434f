package mqtt

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/field/mqtt/sparkplug"
	"halden.example/bracket/internal/model/inventory/source"
)

func expectBug(t *testing.T, form, got, want string) {
	t.Helper()
	if !strings.Contains(got, want) {
		t.Errorf("%s gave %s, so its known issue may have gone", form, got)
	}
}

// In each, the metric now has another value.
func TestKnownBugSparkplugValueSeemsFresh(t *testing.T) {
	unstamped := func(kind string, seq uint64, sent int64, more ...[]byte) []byte {
		return fromNode(kind, seq, append(more, sentAgo(sent))...)
	}
	first := said("NBIRTH", 0, 10, 8, 8)
	for form, c := range map[string]struct {
		messages [][]byte
		want     string
	}{
		"a lost birth with other aliases":      {[][]byte{first, uptime("NDATA", 1, 0, int16Metric("", 1, 33))}, "33 of 0s"},
		"256 lost messages of an unknown pace": {[][]byte{first, uptime("NDATA", 1, 7), uptime("NDATA", 2, 0)}, "10 of 0s"},
		"a copy in place of a lost birth":      {[][]byte{first, uptime("NDATA", 1, 7), said("NBIRTH", 0, 20, 5, 5), uptime("NDATA", 1, 0)}, "20 of 0s"},
		"a payload stamped after its queue":    {[][]byte{unstamped("NBIRTH", 0, 60, int16Metric("m", 1, 10)), unstamped("NDATA", 1, 0, int16Metric("m", 1, 20))}, "20 of 0s"},
		"a birth that repeats a cache":         {[][]byte{first, uptime("NDATA", 1, 7), said("NBIRTH", 0, 10, 0, 8)}, "10 of 0s"},
	} {
		y := newYard(metricSource + "m")
		y.tell(Received, slices.Concat(c.messages...))
		expectBug(t, form, y.shown(metricSource+"m"), c.want)
	}
}

func TestKnownBugBooleanWithAliasZeroAwaitsABirthThatIsNotAskedFor(t *testing.T) {
	n := &terseNode{source: metricSource + "m&rebirth=wait", control: sparkplug.RebirthName, value: 1}
	n.start()
	n.change(0)
	n.live(time.Minute)
	expectBug(t, "its first fall", n.shown(n.source), errMayBeControls.Error())
}

// This source lacks fixed_places.
func TestKnownBugPlaceInAListReadsAnotherTag(t *testing.T) {
	for form, c := range map[string]struct{ path, payloads string }{
		"a first list that lacks the tag":    {"0.v", `[{"id": "another", "v": 22}]`},
		"a list with no names that lacks it": {"0", `[480, 22]|[22]`},
	} {
		y := newYard("mqtt://b/t?json=" + c.path)
		for payload := range strings.SplitSeq(c.payloads, "|") {
			y.tell(Received, publication("t", []byte(payload)))
		}
		expectBug(t, form, y.shown("mqtt://b/t?json="+c.path), "22 of")
	}
}

func TestKnownBugThirdCopyOfAnUnannouncedBridgeIsBelieved(t *testing.T) {
	expectBug(t, "a bridge", fmt.Sprint(newOddBroker(bridged).flap(false), " copies"), "4 copies")
}

func TestKnownBugBacklogWhosePayloadsRepeatSeemsNew(t *testing.T) {
	b := newOddBroker("mqtt://b/t")
	b.pace = 4
	for range 20 * time.Second / oddStep {
		b.publish("t", "10")
		b.run(oddStep)
	}
	stopped := b.now
	b.run(20 * time.Second)
	if v := b.values[source.FedOf("mqtt://b/t").Address()]; v.After.Sub(stopped) < 10*time.Second {
		t.Error("the backlog showed, so its known issue may have gone")
	}
}

func TestKnownBugBrokerAtTwoAddressesCountsTwice(t *testing.T) {
	h := newHost()
	h.read("a/t a.far/t")
	h.run(10 * time.Second)
	expectBug(t, "a second IP address", h.count(), "2 at 2")
}

func TestKnownBugSoundMetricIsUnknownJustAfterABirth(t *testing.T) {
	birth := said("NBIRTH", 0, 20, 1, 1)
	for form, c := range map[string]struct {
		then []byte
		want string
	}{
		"a change whose timestamp lags": {said("NDATA", 1, 30, 0, 2), "backwards"},
		"a second birth in that second": {said("NBIRTH", 0, 30, 1, 1), "a copy"},
	} {
		y := newYard(metricSource + "m")
		y.tell(Received, slices.Concat(birth, c.then))
		expectBug(t, form, y.shown(metricSource+"m"), c.want)
	}
}

func TestKnownBugOneQueuedChangeAgesTheNextOnes(t *testing.T) {
	y := newYard(metricSource + "m")
	y.tell(Received, slices.Concat(said("NBIRTH", 0, 10, 30, 30), said("NDATA", 1, 20, 20, 21)))
	y.pass(20 * time.Second)
	y.tell(Received, said("NDATA", 2, 30, 0, 0))
	expectBug(t, "a prompt change", y.shown(metricSource+"m"), "30 of 1s")
}

func TestKnownBugEarlySilenceHidesABirth(t *testing.T) {
	p := newPlant()
	p.beat(4, time.Second)
	expectBug(t, "a birth that is lost before its node shows a pace", p.loseBirth(), "10 of 0s")
}

func TestKnownBugSteadyRetainedTopicThatIsSlowStaysUnknown(t *testing.T) {
	b := newOddBroker("mqtt://b/t")
	b.retained["t"] = "10"
	for range 10 {
		b.run(10 * time.Second)
		b.publish("t", "10")
	}
	b.run(time.Second)
	expectBug(t, "its tenth message", b.shown("mqtt://b/t"), "nothing")
}

// A meter's own report of a fault can look the same.
func TestKnownBugAnotherMessagesCodeBlindsASensor(t *testing.T) {
	const text = "mqtt://b/t?json=v&quality=code&good=192" + partial
	for _, other := range []string{`{"event": "door", "code": 17}`, `{"unread": 0, "quality": "bad"}`} {
		y := newYard(text)
		y.hear(`{"v": 5, "code": 192}`, "")
		y.hear(other, "")
		if strings.HasPrefix(y.shown(text), "5 of") {
			t.Errorf("it stands after %s, so its known issue may have gone", other)
		}
	}
}
