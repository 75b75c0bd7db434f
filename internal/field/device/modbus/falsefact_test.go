package modbus

import (
	"testing"
	"time"
)

// The reply with 5000 is another master's.
func TestKnownBugFalseSoleMasterBelievesAStray(t *testing.T) {
	for assume, believed := range map[string]bool{"": false, "sole_master": true} {
		withGateway(t, func(t *testing.T, g *gateway) {
			stray := false
			g.serve = func(q query) []byte {
				if time.Sleep(quickLine); stray && q.count == 1 {
					stray = false
					return q.give(5000)
				}
				return q.give(0)
			}
			s := g.openStated(t, assume, "0?unit=1")
			for range 10 {
				s.Read()
				time.Sleep(time.Second)
			}
			stray = true
			if r := s.Read()[0]; (r.Value == 5000) != believed {
				t.Errorf("with %q it was read as %+v, so update docs/known-issues.md if the bug has gone", assume, r)
			}
		})
	}
}
