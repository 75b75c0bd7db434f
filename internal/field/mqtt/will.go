package mqtt

import (
	"math"
	"time"

	"halden.example/bracket/internal/field/mqtt/sparkplug"
)

// will follows the deaths that a broker announces for a node.
//
// The rule: every death counts until the node is heard to have outlived it. Many nodes number their births and their wills differently,
// so another bdSeq shows only that the death may be an earlier connection's.
type will struct {
	// life is the bdSeq of the last birth, and ended that of the last death. Either may be NaN.
	life, ended float64
	// The broker announced that death no earlier than at.
	at     time.Time
	stands bool
}

// take reports whether a death must be the present connection's.
func (w *will) take(m *message) (isFinal bool) {
	p, _ := sparkplug.Read(m.payload, MaxMessageBytes) // One that cannot be read has no number.
	w.ended, w.at, w.stands = lifeOf(p), m.earliest(), true
	return w.ended == w.life || math.IsNaN(w.life-w.ended)
}

// mayBeEarlier reports whether the death has a lower number than the birth. They count from 0 to 255, and round again.
func (w *will) mayBeEarlier() bool {
	return math.Mod(w.life-w.ended+256, 256) < 128 && w.life != w.ended
}

func (w *will) takeMessage(r *report) {
	if r.kind == "NBIRTH" {
		if w.life = lifeOf(r.Payload); w.mayBeEarlier() {
			w.at = time.Time{}
		}
	}
	r.forgetAhead(&w.at)
	w.stands = w.stands && !r.sent.IsZero() && r.sent.Before(w.at)
}

func lifeOf(p sparkplug.Payload) float64 {
	for m := range p.Metrics {
		if string(m.Name) == sparkplug.LifeName {
			if number, err := m.Number(0); err == nil {
				return number
			}
		}
	}
	return math.NaN()
}
