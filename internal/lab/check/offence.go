package check

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"
)

// charge is one way for a reply to go wrong.
type charge uint8

const (
	failed charge = iota
	wrong
	late
	stale
	backwards
	dropped
	badRefusal
	chargeCount
)

var chargeNames = [chargeCount]string{"failed", "wrong", "late", "stale", "backwards", "dropped", "bad refusal"}

type charges uint8

func (set charges) has(c charge) bool { return set&(1<<c) != 0 }

// examples is how many offences of each kind are described.
const examples = 5

// Offence describes one reply that broke a rule.
type Offence struct {
	Kind string `json:"kind"`
	Text string `json:"text"`
	sent time.Duration
}

// offences keeps the earliest few of each kind.
type offences struct {
	mutex    sync.Mutex
	earliest [chargeCount][]Offence
}

// add may be called concurrently for different trials.
func (o *offences) add(t *trial, c charge, format string, args ...any) {
	if t.guilty.has(c) {
		return
	}
	t.guilty |= 1 << c
	o.mutex.Lock()
	defer o.mutex.Unlock()
	kept := o.earliest[c]
	if len(kept) == examples && kept[examples-1].sent <= t.Sent {
		return
	}
	kept = append(kept, Offence{chargeNames[c], t.describe() + ": " + fmt.Sprintf(format, args...), t.Sent})
	slices.SortFunc(kept, func(a, b Offence) int { return cmp.Compare(a.sent, b.sent) })
	o.earliest[c] = kept[:min(len(kept), examples)]
}

func (t *trial) describe() string {
	text := t.Request.Query
	if t.Request.Accuracy.Given {
		text += " within " + t.Request.Accuracy.String()
	}
	text += fmt.Sprintf(" in %d ms, sent at %.4f s, ended at %.4f s", t.Request.DeadlineMs, t.Sent.Seconds(), t.Received.Seconds())
	r := t.Reply
	if r == nil {
		return text
	}
	status := string(r.Status)
	if r.Reason != "" {
		status += " (" + string(r.Reason) + ")"
	}
	s := span{r.Low, r.High}
	return fmt.Sprintf("%s, %s %v of width %.6g, version %d, %d probed, %d unreachable",
		text, status, s, s.width(), r.Version, r.Probed, r.Unreachable)
}
