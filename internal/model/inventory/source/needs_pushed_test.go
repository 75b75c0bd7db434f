package source

import (
	"testing"

	"halden.example/bracket/internal/model/wire"
)

func TestPushedSourceNeedsOnlyWhatItCannotProve(t *testing.T) {
	const metric = "sparkplug://b/g/n?metric=m&deadband=0&heartbeat_ms=9000"
	for _, c := range []struct {
		source, assume string
		lacks          Facts
	}{
		{"mqtt://b/t", "", PromptDelivery},
		{"mqtt://b/t", "prompt_delivery", 0},
		{"mqtt://b/t?json=t1.l2&time=at", "", 0},
		{"mqtt://b/t?json=values.0.v", "", PromptDelivery | FixedPlaces},
		{"mqtt://b/t?json=0&time=at&names=ignore", "", FixedPlaces},
		{"mqtt://b/t?json=DS18B20-2.Temperature&time=at", "", FixedPlaces},
		{"mqtt://b/t?json=values[id=T1].v&time=values.0.t", "", FixedPlaces},
		{"mqtt://b/t?json=values.0.v&time=at", "fixed_places", 0},
		{"mqtt://b/t?json=values[id=1.8.0].v&time=at", "", 0},
		{metric, "", PromptDelivery},
		{metric + "&stamps=ignore", "", PromptDelivery},
		{metric + "&stamps=ignore", "prompt_delivery", 0},
		{metric + "&stamps=use", "", 0},
		{"feed://k", "", 0},
		{"sensor://d/p", "", 0},
	} {
		var lacks Facts
		for _, need := range NeedsOf(wire.Spec{Source: c.source, Assume: c.assume}) {
			lacks |= need.Fact
		}
		if FedOf(c.source) == nil || lacks != c.lacks {
			t.Errorf("%s with %q lacks %q, want %q", c.source, c.assume, lacks, c.lacks)
		}
	}
}
