package gateway

import (
	"reflect"
	"testing"
	"time"

	"halden.example/bracket/internal/model/wire"
)

func TestFloodOfPushesGetsTheSameAcknowledgementsOneFlushLater(t *testing.T) {
	const sensors = 3 * usualPrompt
	type acknowledged struct {
		pushes  []wire.Command
		frame   uint64
		flushes int
	}
	flood := func(prompt int) (got acknowledged) {
		s := newSite(t, stations{"a": sensors})
		p := s.start(10, "a")
		for _, one := range s.servers {
			one.SetPromptOffers(prompt)
		}
		s.probe("a")
		p.value = func(sensor int, _ int64) float64 { return float64(30 + sensor%50) }
		p.hears = func(down *wire.Down) {
			for _, order := range down.Orders {
				if got.pushes, got.frame = append(got.pushes, order.Commands...), max(got.frame, order.Ack); len(order.Commands) > 0 {
					got.flushes++
				}
			}
		}
		s.pass(period - time.Duration(s.now)%period + 4*time.Millisecond)
		return got
	}
	prompt, helped := flood(sensors), flood(usualPrompt)
	if len(prompt.pushes) != sensors || prompt.flushes != 1 || helped.flushes != 2 {
		t.Fatalf("%d pushes were acknowledged in %d flushes, and with a helper in %d", len(prompt.pushes), prompt.flushes, helped.flushes)
	}
	if !reflect.DeepEqual(helped.pushes, prompt.pushes) || helped.frame != prompt.frame {
		t.Errorf("with a helper, %d pushes and frame %d were acknowledged, and not as without: %d and %d", len(helped.pushes), helped.frame, sensors, prompt.frame)
	}
}
