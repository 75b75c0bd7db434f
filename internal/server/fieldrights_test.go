package server

import (
	"slices"
	"testing"

	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/transport/creds"
)

func TestProcessSpeaksOnlyForItsOwnStations(t *testing.T) {
	site := testtool.MustGet(creds.Create(t.TempDir()+"/site", creds.Party{Name: "server", Server: true}))
	testtool.MustGet(registry.Read(func(r *registry.Registry) error {
		rights := &fieldRights{
			server: &server{registry: r}, identity: testtool.MustGet(creds.Open(t.Context(), site.Folder("server"))),
			party: creds.Party{Name: "yard", Stations: []string{"a", "b"}},
		}
		for i, step := range []struct {
			assign registry.Process
			speaks []string
		}{
			{registry.Process{Name: "quarry", Stations: []string{"d"}}, []string{"a", "b"}},
			{registry.Process{Name: "yard", Stations: []string{"a", "c"}}, []string{"a", "b", "c"}},
			{registry.Process{Name: "quarry", Stations: []string{"b", "c"}}, []string{"a"}},
			{registry.Process{Stations: []string{"a", "b", "c", "d"}}, []string{"a", "b"}},
		} {
			r.Apply(testtool.MustGet((&registry.Change{Base: uint64(i), Assign: []registry.Process{step.assign}}).Encode()))
			r.Restore(r.Snapshot())
			for _, station := range []string{"a", "b", "c", "d", " ", ""} {
				frames, own := []wire.Frame{{Station: "a"}, {Station: station}}, slices.Contains(step.speaks, station)
				rights.current = func() bool { return true }
				if taken, err := rights.Allow(frames); (err == nil) != own || (len(taken) == 2) != own {
					t.Errorf("after %v, station %q gave %d frames and %v", step.assign, station, len(taken), err)
				}
				rights.current = func() bool { return false }
				if taken, err := rights.Allow(frames); err != nil || len(taken) == 0 || taken[0].Station != "a" || (len(taken) == 2) != own {
					t.Errorf("after %v, station %q gave a server that is catching up %d frames and %v", step.assign, station, len(taken), err)
				}
			}
		}
		return nil
	}))
}

func TestHelloAtAServerThatIsBehindNeedsTheLatestAssignments(t *testing.T) {
	site := testtool.MustGet(creds.Create(t.TempDir()+"/site", creds.Party{Name: "server", Server: true}))
	moved := &assignments{Revision: 1, processes: registry.NewProcesses([]registry.Process{{Name: "quarry", Stations: []string{"a"}}})}
	for _, c := range []struct {
		answered bool
		later    *assignments
		taken    int
	}{{true, nil, 1}, {true, moved, 0}, {false, nil, 0}} {
		testtool.MustGet(registry.Read(func(r *registry.Registry) error {
			s := &server{registry: r}
			rights := &fieldRights{
				server: s, identity: testtool.MustGet(creds.Open(t.Context(), site.Folder("server"))), party: creds.Party{Name: "yard", Stations: []string{"a"}},
				current: func() bool { return false }, vet: func() bool { s.elsewhere.latest.Store(c.later); return c.answered },
			}
			if taken, err := rights.Allow([]wire.Frame{{Station: "a", Hello: true}}); len(taken) != c.taken || err != nil {
				t.Errorf("with %+v it took %d frames: %v", c, len(taken), err)
			}
			return nil
		}))
	}
}
