package modbus

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// Load moves between four feeders, so that each reply adds up to 1,000. Two are noisy, and some load is switched now and then.
func TestOneSampleComesFromOneWholeReply(t *testing.T) {
	eachSeed(t, func(t *testing.T, g *gateway, random *rand.Rand) {
		var moved [2]int
		takes, masters := millis(random, 1, oneOf(random, 10, 200)), oneOf(random, "one", "any")
		g.serve = func(q query) []byte {
			time.Sleep(takes)
			for i := range moved {
				if random.IntN(10) == 0 {
					moved[i] = 140 - moved[i]
				}
			}
			noise, pdu := random.IntN(101)-50, q.give(0)
			for i, load := range []int{300 + noise + moved[0], 300 - noise + moved[1], 200 - moved[0], 200 - moved[1]}[:min(4, q.count)] {
				binary.BigEndian.PutUint16(pdu[2+2*i:], uint16(load))
			}
			return pdu
		}
		var registers []string
		for i := range 4 {
			registers = append(registers, fmt.Sprint(i, "?masters=", masters))
		}
		s := g.open(t, registers...)
		for round := range 100 {
			time.Sleep(3 * time.Second)
			if r := s.Read(); r[0].Value+r[1].Value+r[2].Value+r[3].Value != 1000 {
				t.Fatalf("round %d gave %v, %v, %v and %v, with %v", round, r[0].Value, r[1].Value, r[2].Value, r[3].Value, r[0].Err)
			}
		}
	})
}

// The stray is from a meter of the same kind, and differs by more than the noise in only one of 20 values.
func TestReplyThatIsChosenAmongNoisyOnesIsNoStray(t *testing.T) {
	eachSeed(t, func(t *testing.T, g *gateway, random *rand.Rand) {
		strayIn := 0
		g.serve = func(q query) []byte {
			time.Sleep(20 * time.Millisecond)
			pdu := q.give(0)
			for i := range q.count {
				binary.BigEndian.PutUint16(pdu[2+2*i:], uint16(1000+random.IntN(100)))
			}
			if strayIn--; strayIn == 0 {
				binary.BigEndian.PutUint16(pdu[2:], 5000)
			}
			return pdu
		}
		var registers []string
		for i := range 20 {
			registers = append(registers, fmt.Sprint(i, "?unit=1"))
		}
		s := g.open(t, registers...)
		for round := range 60 {
			if time.Sleep(time.Second); round >= 10 && round%5 == 0 {
				strayIn = 1 + random.IntN(3)
			}
			if r := s.Read()[0]; !(r.Value < 1100) {
				t.Fatalf("round %d gave %v, %v", round, r.Value, r.Err)
			}
		}
	})
}
