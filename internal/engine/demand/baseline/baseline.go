package baseline

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
)

// Policy is policy.Policy without Probed, since no baseline looks at what probes cost.
type Policy interface {
	Asked(now clock.Time, q *query.Question, set *query.Set, width float64, deadline time.Duration)
	Terms(now clock.Time, sensor int32, pushed bool) wire.Terms
	Renewals(now clock.Time) []int32
}

type recipe struct {
	name     string
	settings []setting
	start    func(store *evidence.Store, v values) Policy
}

var recipes = []recipe{
	{"adaptive", adaptiveSettings, func(store *evidence.Store, v values) Policy { return newAdaptive(store, v) }},
	{"stream", nil, newStream},
	{"poll", nil, func(*evidence.Store, values) Policy { return poll{} }},
	{"deadband", deadbandSettings, newDeadband},
	{"filters", slices.Concat(filterSettings, adaptiveSettings), newFilters},
	{"star", slices.Concat(starSettings, adaptiveSettings), newStar},
}

// Names lists the baselines.
func Names() []string {
	names := make([]string, len(recipes))
	for i, r := range recipes {
		names[i] = r.name
	}
	return names
}

// Find returns a baseline by its name, which may carry settings: deadband:0.01, or adaptive:alpha=0.5,theta=2.
func Find(spec string) (func(*evidence.Store) Policy, error) {
	name, text, _ := strings.Cut(spec, ":")
	i := slices.Index(Names(), name)
	if i < 0 {
		return nil, fmt.Errorf("unknown policy %q", name)
	}
	v, err := parseSettings(text, recipes[i].settings)
	if err != nil {
		return nil, fmt.Errorf("policy %s: %w", name, err)
	}
	return func(store *evidence.Store) Policy { return recipes[i].start(store, v) }, nil
}
