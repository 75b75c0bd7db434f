// Package demand decides which promises sensors are asked for. It changes what answers cost, never whether they are true.
package demand

import (
	"fmt"
	"strings"
	"time"

	"halden.example/bracket/internal/engine/demand/baseline"
	"halden.example/bracket/internal/engine/demand/shaped"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// Policy runs on every server, and may read its evidence.
type Policy interface {
	// Asked notes demand. An average counts as its sum.
	Asked(now clock.Time, asked *evidence.Asked)
	// Probed notes that a count or a sum had to be tightened, and the most that a unit of width cost.
	Probed(now clock.Time, asked *evidence.Asked)
	// Terms go to a sensor with a probe, or with the acknowledgement of its push. It is called once for each contact.
	Terms(now clock.Time, sensor int32, pushed bool) wire.Terms
	// Misses reports whether the questions would lose anything if a sensor's evidence were that much out of date.
	Misses(now clock.Time, sensor int32, stale time.Duration) bool
	// PrefetchTerms asks memory for what Terms will read.
	PrefetchTerms(sensor int32)
	// PutOff says whether Work is to leave all but the demands that are new.
	PutOff(bool)
	// Renewals are sensors to contact although no query needs them. It is called several times a second.
	Renewals(now clock.Time) []int32
	// Work does all that passes over the members of sets, for about budget visits to sensors, and returns how many it made.
	// It carries on at the next call. Called after Asked, it lets a new question's first probes carry terms that suit it.
	Work(now clock.Time, budget int) (spent int)
}

// Maker starts a policy afresh, for a new store.
type Maker func(store *evidence.Store) Policy

// Names lists the policies. The first is the default.
func Names() []string { return append([]string{"shaped"}, baseline.Names()...) }

// Find returns the named policy, or the default for an empty name.
func Find(name string) (Maker, error) {
	if name == "" || name == Names()[0] {
		return func(store *evidence.Store) Policy { return shaped.New(store) }, nil
	}
	makeBaseline, err := baseline.Find(name)
	if err != nil {
		return nil, fmt.Errorf("%w: the policies are %s", err, strings.Join(Names(), ", "))
	}
	return func(store *evidence.Store) Policy { return priceless{makeBaseline(store)} }, nil
}

// priceless is a policy that takes no notice of what probes cost.
type priceless struct{ baseline.Policy }

func (p priceless) Asked(now clock.Time, asked *evidence.Asked) {
	p.Policy.Asked(now, asked.Question, asked.Question.Sets[asked.Set], asked.Width, asked.Deadline)
}

func (priceless) Work(clock.Time, int) int { return 0 }

func (priceless) Probed(clock.Time, *evidence.Asked) {}

func (priceless) Misses(clock.Time, int32, time.Duration) bool { return true }

func (priceless) PrefetchTerms(int32) {}

func (priceless) PutOff(bool) {}
