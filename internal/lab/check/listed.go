package check

import (
	"fmt"
	"math"
	"slices"
	"time"

	"halden.example/bracket/api"
)

// listing is a sensor that a reply gives with its value.
type listing struct {
	*api.Listed
	sensor int32
	weight float64
	// rounded says that the value has a factor or must meet the accuracy, and so may err as bounds may.
	rounded bool
}

// listings also says how the reply's lists contradict the request or the inventory, if they do.
func (h hearing) listings(t *trial) (all []listing, flaw string) {
	r := t.Reply
	if named := len(r.Certain) + len(r.Possible); named > 0 && len(r.Listed) != min(named, api.MaxListed) && r.Listed != nil && !t.question.lists() {
		flaw = fmt.Sprintf("it names %d sensors, and lists %d with their values", named, len(r.Listed))
	}
	for listed := range r.AllListed() {
		sensor, known := h.Inventory.Find(listed.ID)
		one, matches := listing{listed, sensor, 1, t.question.scaled() || t.question.lists()}, false
		for i := 0; i < len(h.tracks) && known && !matches; i++ {
			var place int
			if place, matches = slices.BinarySearch(h.tracks[i].sensors, sensor); matches && h.tracks[i].weights != nil {
				one.weight = h.tracks[i].weights[place]
			}
		}
		if !matches {
			return nil, fmt.Sprintf("it lists %s, which does not match", listed.ID)
		}
		for _, name := range t.Request.Show {
			if got, shown := listed.Labels[name]; !shown || h.Inventory.Column(name) != nil && got != h.Inventory.Label(sensor, name) {
				return nil, fmt.Sprintf("it lists %s with the labels %v", listed.ID, listed.Labels)
			}
		}
		all = append(all, one)
	}
	return all, flaw
}

// holdsAt reports whether the sensor's value at some time is as listed.
func (l *listing) holdsAt(j *judge, at time.Duration) (truth float64, holds bool) {
	spec, series := &j.Inventory.List()[l.sensor], &j.Truth[l.sensor]
	truth, doubt := l.weight*span{spec.Limits.Lo, spec.Limits.Hi}.clamp(series.At(series.SampleAt(at, spec.Period))), 0.0
	if l.rounded {
		doubt = allowance * max(math.Abs(truth), min(l.High-l.Low, spec.Limits.Width()))
	}
	return truth, span{l.Low, l.High}.covers(span{truth, truth}, doubt)
}
