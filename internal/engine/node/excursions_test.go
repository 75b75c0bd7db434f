package node

import (
	"math"
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// The meter falls for 50 s and then rises, so it moves outwards on either side of its limits.
func TestLiveValueOutsideItsLimitsStaysInsideEveryReply(t *testing.T) {
	for _, offset := range []float64{200, -200} {
		for _, age := range []time.Duration{0, 20 * time.Second} {
			m := newMeters(t, meterCount, 300*ms)
			m.offset, m.age = offset, age
			for range 150 {
				reply := m.ask(`max(level{id="p000"})`, 1, time.Second)
				live := m.value(0, clock.StartOf(reply.InstantMs, ms))
				loose := reply.Low < min(0, live-4) || reply.High > max(100, live+4)
				if logged := len(reply.OutOfRange) > 0 && reply.High-reply.Low < math.MaxFloat32; live < reply.Low || live > reply.High || loose && logged {
					t.Fatalf("at %v, a meter at %v whose reads are %v old is in [%v, %v]", m.now.Sub(0), live, age, reply.Low, reply.High)
				}
				m.pass(700 * ms)
			}
		}
	}
}
