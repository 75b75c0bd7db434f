package station

import (
	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/wire"
)

// followSources keeps what is known of a sensor whose source has been edited but reads the same number.
// The servers carry over only the breaches that they had logged by then. rates has the old members', by id.
func (s *station) followSources(next []wire.Spec, rates map[string]*rate) {
	keys := make(map[string]breach.Key, len(next))
	for _, spec := range next {
		keys[spec.ID] = pointOf(spec)
		if was := rates[spec.ID]; was != nil && was.of.Becomes(pointOf(spec)) {
			rekey(s.trails.byKey, was.of, pointOf(spec))
		}
	}
	for key := range s.excursions.furthest {
		if key.Becomes(keys[key.ID]) {
			rekey(s.excursions.furthest, key, keys[key.ID])
		}
	}
	for key := range s.excursions.jumped {
		if key.Becomes(keys[key.ID]) {
			rekey(s.excursions.jumped, key, keys[key.ID])
		}
	}
}

func rekey[T any](all map[breach.Key]T, from, to breach.Key) {
	if value, found := all[from]; found {
		all[to] = value
		delete(all, from)
	}
}
