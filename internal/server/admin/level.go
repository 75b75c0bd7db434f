package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/model/inventory/lack"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/transport/fieldlink"
)

const levelsOperation = "levels"

// SiteLevels is the result of GET /v1/level.
type SiteLevels struct {
	// Level is the one in force.
	Level   uint32         `json:"level"`
	Servers []ServerLevels `json:"servers"`
	// Lacks is what the stored sources neither prove nor state.
	Lacks lack.List `json:"lacks,omitempty"`
}

// ServerLevels is what one server, and the field processes that have links to it, can work at.
type ServerLevels struct {
	Server int `json:"server"`
	// Highest is zero if the server did not answer, or is not ready.
	Highest uint32                   `json:"highest_level"`
	Field   []fieldlink.LinksAtLevel `json:"field,omitempty"`
	// AbsentStations are in the inventory, and may be of any release.
	AbsentStations int `json:"absent_stations"`
	// Stations passes only between servers, and an earlier release leaves it out.
	Stations *StationCount `json:"stations,omitempty"`
}

// StationCount says how many of all the stations talk through live links to one server.
type StationCount struct{ All, Held int }

// countUnheld adds the stations that have stopped, and are not yet silent, to the absent ones.
func (site *SiteLevels) countUnheld() {
	var total StationCount
	known := true
	for i, s := range site.Servers {
		if known = known && s.Stations != nil; known {
			total = StationCount{max(total.All, s.Stations.All), total.Held + s.Stations.Held}
		}
		site.Servers[i].Stations = nil
	}
	for i := 0; known && i < len(site.Servers); i++ {
		site.Servers[i].AbsentStations = max(site.Servers[i].AbsentStations, total.All-total.Held)
	}
}

// NewLevel is the body of PUT /v1/level.
type NewLevel struct {
	Level uint32 `json:"level"`
	// DespiteAbsent accepts that absent stations may be shut out until they are upgraded.
	DespiteAbsent bool `json:"despite_absent,omitempty"`
}

func (a *Admin) siteLevels(ctx context.Context) *SiteLevels {
	site := &SiteLevels{Level: a.Registry.State().LevelInForce()}
	var adding sync.Mutex
	a.Peers.OnEveryServer(func(member cluster.MemberStatus) {
		var told ServerLevels
		_ = a.Peers.Read(ctx, member.Server, &rpc.Call{Operation: levelsOperation}, ReadTimeout, &told) // Highest then stays zero.
		told.Server = member.Server
		adding.Lock()
		defer adding.Unlock()
		site.Servers = append(site.Servers, told)
	})
	slices.SortFunc(site.Servers, func(a, b ServerLevels) int { return cmp.Compare(a.Server, b.Server) })
	site.countUnheld()
	return site
}

func (a *Admin) showLevels(ctx context.Context, _ *rpc.Call) (any, error) {
	site := a.siteLevels(ctx)
	site.Lacks = lack.InSite(a.Registry.State().Site)
	return site, nil
}

// raiseLevel checks only so that nothing is shut out by mistake. Safety does not rest on that:
// an older program that starts meanwhile is turned away by the links, and stops at the log's entry.
func (a *Admin) raiseLevel(ctx context.Context, call *rpc.Call) (any, error) {
	var wanted NewLevel
	if err := rpc.DecodeJSON(call.Body, &wanted); err != nil {
		return nil, err
	}
	return a.committer.changeSensors(ctx, call, func(state *registry.State) (*registry.Change, error) {
		if wanted.Level == state.LevelInForce() {
			return nil, nil
		}
		if wanted.Level < state.LevelInForce() {
			return nil, rpc.Conflict("the site is at level %d, and that cannot be lowered to %d", state.LevelInForce(), wanted.Level)
		}
		if obstacle := a.siteLevels(ctx).obstacleTo(wanted); obstacle != "" {
			return nil, rpc.Conflict("the site stays at level %d, because %s", state.LevelInForce(), obstacle)
		}
		change := &registry.Change{Level: wanted.Level}
		if state.LevelInForce() >= wire.Level2 {
			return change, nil
		}
		return change, a.putFactsInForce(state, change, call.Caller)
	})
}

// obstacleTo names servers before the field, since they are upgraded in that order.
func (site *SiteLevels) obstacleTo(wanted NewLevel) string {
	var servers, field, absent string
	for _, s := range site.Servers {
		switch {
		case s.Highest == 0:
			servers = fmt.Sprintf("server %d did not tell its levels: wait until it is ready, or remove it", s.Server)
		case s.Highest < wanted.Level:
			servers = fmt.Sprintf("server %d works only up to level %d: upgrade it", s.Server, s.Highest)
		case len(s.Field) > 0 && s.Field[0].Highest < wanted.Level:
			field = fmt.Sprintf("some field processes work only up to level %d: upgrade them, starting at %s", s.Field[0].Highest, strings.Join(s.Field[0].From, ", "))
		case s.AbsentStations > 0 && !wanted.DespiteAbsent:
			absent = fmt.Sprintf("%d of the stations are absent, and may be of an older release: bring them back, or give --despite-absent (despite_absent over HTTP)", s.AbsentStations)
		}
	}
	return cmp.Or(servers, field, absent)
}
