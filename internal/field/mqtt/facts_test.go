package mqtt

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestPromptDeliveryEndsTheSearchForCopiesAndBacklogs(t *testing.T) {
	for facts, wantsSearch := range map[string]bool{"": true, "\tprompt_delivery": false} {
		slow := newOddBroker(bridged + facts)
		slow.run(2 * time.Second)
		if given := slow.gives(bridged, 10*time.Second, 7); given == wantsSearch {
			t.Errorf("with %q, a retained message after a silence gave %s", facts, slow.shown(bridged))
		}
		busy := newOddBroker("mqtt://b/t" + facts)
		for range 5 * time.Second / oddStep {
			busy.publish("t", "10")
			busy.run(oddStep)
		}
		if (len(busy.links) > 1) != wantsSearch {
			t.Errorf("with %q, a busy topic has %d connections", facts, len(busy.links))
		}
	}
}

func TestFixedPlacesLeaveOnlyTheNamesOutsideAListCompared(t *testing.T) {
	const text = "mqtt://b/t?json=l.0.v"
	message := func(device, id string) []byte {
		return publication("t", []byte(`{"device": "`+device+`", "l": [{"id": "`+id+`", "v": 1}]}`))
	}
	y := newYard(text)
	if y.tell(Received, slices.Concat(message("m", "a"), message("m", "b"))); !strings.Contains(y.shown(text), "[id=NAME]") {
		t.Errorf("with no fact, it gave %s", y.shown(text))
	}
	y.enrol(0, text+"\tfixed_places")
	if y.tell(Received, message("m", "c")); y.shown(text) != "1 of 0s" {
		t.Errorf("once the fact was stated, it gave %s", y.shown(text))
	}
	if y.tell(Received, message("other", "c")); !strings.Contains(y.shown(text), "[device=NAME]") {
		t.Errorf("another device's message gave %s", y.shown(text))
	}
}

// The second payload may have been stamped as it left a queue.
func TestSourceThatUsesStampsTakesNoValueFromAnUnstampedMetric(t *testing.T) {
	const text = metricSource + "m&stamps=use"
	y := newYard(text)
	y.tell(Received, slices.Concat(said("NBIRTH", 0, 10, 8, 8), fromNode("NDATA", 1, sentAgo(2), int16Metric("m", 1, 20))))
	if got := y.shown(text); got != errUnstamped.Error() {
		t.Errorf("it gave %s", got)
	}
	if y.tell(Received, said("NDATA", 2, 30, 0, 0)); y.shown(text) != "30 of 0s" {
		t.Errorf("a stamped change gave %s", y.shown(text))
	}
}
