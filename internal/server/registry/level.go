package registry

import (
	"fmt"

	"halden.example/bracket/internal/model/wire"
)

// LevelInForce is what every server and field process that still takes part can work at.
func (s *State) LevelInForce() uint32 { return wire.Supported().From(s.Level).Lowest }

// LevelChosen is false until the first inventory, restore or raise. Until then nothing says which programs the site has.
func (s *State) LevelChosen() bool { return s.Level != 0 || s.InventoryVersion > 0 }

// OnLevel has enforce given each new level before State shows it. Call it before the registry is used.
func (r *Registry) OnLevel(enforce func(level uint32)) { r.enforce = enforce }

func (s *State) checkLevel() error {
	if s.Level > wire.Supported().Highest {
		return fmt.Errorf("the site is at level %d, and this build works at %v: upgrade this server", s.Level, wire.Supported())
	}
	return nil
}
