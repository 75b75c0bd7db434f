// Package baseline holds the published and the customary policies, which the default is measured against.
package baseline

import (
	"fmt"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/evidence"
	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/wire"
)

// Policy has the methods of policy.Policy.
type Policy interface {
	Asked(now clock.Time, q *query.Question, set *query.Set, width float64, deadline time.Duration, known interval.Interval)
	Terms(now clock.Time, sensor int32, pushed bool) wire.Terms
	Renewals(now clock.Time) []int32
}

// Names lists the baselines.
func Names() []string { return []string{"adaptive", "stream"} }

// Find returns the named baseline.
func Find(name string) (func(*evidence.Store, uint64) Policy, error) {
	switch name {
	case "adaptive":
		return func(store *evidence.Store, _ uint64) Policy { return newAdaptive(store) }, nil
	case "stream":
		return func(store *evidence.Store, _ uint64) Policy { return &stream{census{store: store}} }, nil
	}
	return nil, fmt.Errorf("unknown policy %q", name)
}

// census is for policies that ignore demand and want a promise from every sensor.
type census struct {
	store *evidence.Store
	next  clock.Time
}

func (*census) Asked(clock.Time, *query.Question, *query.Set, float64, time.Duration, interval.Interval) {
}

func (c *census) Renewals(now clock.Time) (unpromised []int32) {
	if now < c.next {
		return nil
	}
	c.next = now.Add(time.Second)
	for i := range c.store.Sensors {
		if !c.store.Sensors[i].Promise.Live() {
			unpromised = append(unpromised, int32(i))
		}
	}
	return unpromised
}

// stream has every sensor push every sample.
type stream struct{ census }

func (*stream) Terms(clock.Time, int32, bool) wire.Terms { return wire.Terms{Rule: wire.Stream} }
