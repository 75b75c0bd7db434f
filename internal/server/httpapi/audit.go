package httpapi

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/server/trail"
)

const usualEntries = 1000

// searchTrail must be bulky.
func (h *Handler) searchTrail(w http.ResponseWriter, r *http.Request, who *registry.Token) error {
	search, err := readTrailSearch(r.URL.RawQuery, h.Admin.Peers.TrailClock(r.Context())())
	if err != nil {
		return err
	}
	if err := h.catchUp(r); err != nil {
		return err
	}
	// A change of the servers is no revision, so catching up does not wait for it. One that is confirmed is on this disk.
	settling, cancel := context.WithTimeout(r.Context(), admin.ReadTimeout)
	defer cancel()
	_ = h.Cluster.Settle(settling) // It fails only over a change that is still undecided.
	state := h.Registry.State()
	if !state.KeepsTrail() && state.LevelChosen() {
		return rpc.Fail(http.StatusConflict, "old_level", "the site is at level %d, which keeps no audit trail. "+
			"It begins once every program is upgraded and an administrator runs `bracket level raise %d`", state.LevelInForce(), wire.Level2)
	}
	if !who.Role.Covers(registry.Admin) {
		search.Shows = shownToOperator(who, state)
	}
	search.Pause = w.(*pacedWriter).pause
	result, err := state.Trail.Find(search)
	if errors.Is(err, trail.ErrUnknownEntry) {
		return rpc.Fail(http.StatusNotFound, "not_found", "%v", err)
	} else if err != nil {
		return err
	}
	writeJSON(w, result)
	return nil
}

func readTrailSearch(rawQuery string, now time.Time) (s trail.Search, err error) {
	const forever = 1<<63 - 1
	since := time.Duration(forever)
	s.Limit = usualEntries
	switch err := (rpc.Parameters{
		"since": &since, "from_ms": &s.FromMs, "by": &s.By, "sensor": &s.Sensor, "question": &s.Question,
		"after": &s.After, "limit": &s.Limit, "entry": &s.Entry, "from_change": &s.FromChange,
	}).Read(rawQuery); {
	case err != nil:
		return s, err
	case since <= 0:
		return s, rpc.Mistake("bad_parameter", "since must be a time back from now, such as 24h, not %v", since)
	case s.Sensor != "" && s.Question != "":
		return s, rpc.Mistake("bad_parameter", "a change is to a sensor or to a question, so give only one of them")
	case s.Limit < 1 || s.Limit > trail.MaxEntries:
		return s, rpc.Mistake("bad_parameter", "limit must be from 1 to %d, not %d", trail.MaxEntries, s.Limit)
	case s.FromChange < 0 || s.FromChange > 0 && s.Entry == 0:
		return s, rpc.Mistake("bad_parameter", "from_change takes an entry's next_change, and needs that entry's id in entry")
	case s.Entry != 0 && (since != forever || s.FromMs != 0 || s.By != "" || s.After != 0):
		return s, rpc.Mistake("bad_parameter", "entry names one entry, so it cannot go with since, from_ms, by or after")
	}
	s.FromMs = max(s.FromMs, now.Add(-since).UnixMilli())
	return s, nil
}

// shownToOperator is the standing questions, the groups, and the sensors that are in its scope now.
func shownToOperator(who *registry.Token, state *registry.State) func(trail.Kind, string) bool {
	inScope := sync.OnceValue(func() map[string]bool {
		inside := map[string]bool{}
		for _, text := range who.Scopes() {
			scope, _ := query.ParseScope(text) // It was checked when the token was made.
			ids, _ := scope.IDs(state.Site)    // A scope that no longer fits the inventory has no sensors.
			for _, id := range ids {
				inside[id] = true
			}
		}
		return inside
	})
	return func(kind trail.Kind, name string) bool {
		return kind == trail.Question || kind == trail.Group || kind == trail.Sensor && (who.Scope == "" || inScope()[name])
	}
}
