package budget

import (
	"time"

	"halden.example/bracket/internal/model/clock"
)

// peakLife is longer than news takes to reach a server that is in touch.
const peakLife = 2 * time.Second

// peak is an account's highest balance of late, which a distant server may still believe in.
type peak struct {
	earlier, latest float64
	turnAt          clock.Time
}

func (p *peak) note(now clock.Time, balance float64) {
	if now >= p.turnAt {
		p.earlier, p.latest, p.turnAt = p.latest, balance, now.Add(peakLife)
	}
	p.latest = max(p.latest, balance)
}

func (p *peak) highest() float64 { return max(p.earlier, p.latest) }
