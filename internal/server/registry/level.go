package registry

import (
	"fmt"

	"halden.example/bracket/internal/model/wire"
)

// LevelInForce is what every server and field process that still takes part can work at.
func (s *State) LevelInForce() uint32 { return wire.Supported().From(s.Level).Lowest }

// OnLevel has enforce given each new level before State shows it. Call it before the registry is used.
func (r *Registry) OnLevel(enforce func(level uint32)) { r.enforce = enforce }

func (s *State) checkLevel() error {
	if s.Level > wire.Supported().Highest {
		return fmt.Errorf("the site is at level %d, and this build works at %v: upgrade this server", s.Level, wire.Supported())
	}
	return nil
}
