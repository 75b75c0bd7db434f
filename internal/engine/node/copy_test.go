package node

import (
	"testing"
	"time"

	"halden.example/bracket/internal/engine/replica"
	"halden.example/bracket/internal/model/clock"
)

func (g *rig) mustRejoin(server int, limit time.Duration) {
	g.t.Helper()
	g.restart(server)
	for end := g.now.Add(limit); !g.servers[server-1].Ready(g.now); g.pass(rigTick) {
		if g.now > end {
			g.t.Fatalf("server %d is not ready after %v", server, limit)
		}
	}
}

// fullParts is a rig whose evidence fills so many parts, and whose servers have found that their lines can take those.
func fullParts(t *testing.T, parts int) *rig {
	g := newRig(t, parts*copySensors/(perStation+1))
	for _, s := range g.servers {
		s.partSensors = copySensors
	}
	return g
}

func TestServerRejoinsOverALongLink(t *testing.T) {
	g := newRig(t, 1)
	g.delay = func(int, int, *Message) time.Duration { return 140 * time.Millisecond }
	g.pass(2 * time.Second)
	g.mustRejoin(3, 2*time.Second)
}

func TestServerRejoinsOverAThinLink(t *testing.T) {
	const parts, eachTakes = 4, 700 * time.Millisecond
	for _, beatsWait := range []bool{false, true} {
		g := newRig(t, parts*copySensors/(perStation+1))
		var freeAt clock.Time
		g.delay = func(_, to int, m *Message) time.Duration {
			if m.Copy != nil {
				freeAt = max(freeAt, g.now).Add(eachTakes)
			}
			if to != 3 || !m.OfCopy() && !beatsWait {
				return 0
			}
			return max(0, freeAt.Sub(g.now))
		}
		g.mustRejoin(3, 12*parts*eachTakes)
	}
}

func TestPartIsSentAgainOnlyIfItWasLost(t *testing.T) {
	const parts, eachTakes = 4, 3 * time.Second
	for lost := range 3 {
		g, sent := fullParts(t, parts), 0
		var freeAt clock.Time
		g.delay = func(_, _ int, m *Message) time.Duration {
			if m.Copy != nil {
				if sent++; sent <= lost {
					return time.Hour
				}
				freeAt = max(freeAt, g.now).Add(eachTakes)
			} else if !m.OfCopy() {
				return 0
			}
			return max(0, freeAt.Sub(g.now))
		}
		if g.mustRejoin(3, (parts+1)*eachTakes); sent != parts+lost {
			t.Errorf("with %d lost, %d parts were sent for %d", lost, sent, parts)
		}
	}
}

func TestCopyOverALongLinkKeepsSeveralPartsOnTheirWay(t *testing.T) {
	const parts = 30
	// A server's first copy begins with small parts, so it has a few more.
	for _, c := range []struct{ lost, small int }{{0, 0}, {5, 0}, {7, 0}, {0, 4}, {5, 4}, {7, 4}} {
		g, sent, lost := fullParts(t, parts), 0, c.lost
		g.delay = func(_, _ int, m *Message) time.Duration {
			if m.Copy != nil {
				if sent++; sent == lost {
					return time.Hour
				}
			}
			return 15 * time.Millisecond
		}
		if c.small > 0 {
			for _, s := range g.servers {
				s.partSensors = 0
			}
			g.pass(3 * time.Second) // The servers forget their quicker round trips.
		}
		began := g.now
		g.mustRejoin(3, 10*time.Second)
		if took := g.now.Sub(began); took > 1200*time.Millisecond || sent > parts+c.small+min(lost, 1)*mostParts {
			t.Errorf("with %+v, it took %v and %d parts", c, took, sent)
		}
	}
}

func TestCopyDoesNotFillItsSourcesNetwork(t *testing.T) {
	const parts, eachTakes = 15, 25 * time.Millisecond
	g, longest := newRig(t, parts*copySensors/(perStation+1)), time.Duration(0)
	freeAt := map[int]clock.Time{}
	g.delay = func(from, _ int, m *Message) time.Duration {
		if freeAt[from] = max(freeAt[from], g.now); m.Copy != nil {
			freeAt[from] = freeAt[from].Add(eachTakes)
		} else {
			longest = max(longest, freeAt[from].Sub(g.now))
		}
		return freeAt[from].Sub(g.now) + 5*time.Millisecond
	}
	if g.mustRejoin(3, 10*time.Second); longest > 2*eachTakes {
		t.Errorf("a beat waited %v behind the copy", longest)
	}
}

func TestCopyWaitsForItsTurnAndYieldsItOnceStalled(t *testing.T) {
	g, turn, requests := newRig(t, 1), false, 0
	g.lose = func(_, _ int, m *Message) bool {
		if m.CopyRequest != nil {
			requests++
		}
		return m.OfCopy()
	}
	g.restart(3)
	s := g.servers[2]
	s.MayCopy = func() bool { return turn }
	if g.pass(2 * stalledCopy); requests > 0 || !s.isCopying(g.now) {
		t.Fatalf("before its turn it sent %d requests, and keeps its place: %v", requests, s.isCopying(g.now))
	}
	turn = true
	if g.pass(2 * stalledCopy); requests == 0 || s.isCopying(g.now) {
		t.Errorf("it sent %d requests in vain, and keeps its place: %v", requests, s.isCopying(g.now))
	}
}

// The line is 20 Mbit/s.
func TestCopyFitsItsPartsToANarrowLine(t *testing.T) {
	const parts, perSensor = 6, 100 * time.Microsecond
	g, longest := newRig(t, parts*copySensors/(perStation+1)), time.Duration(0)
	freeAt := map[int]clock.Time{}
	g.delay = func(from, _ int, m *Message) time.Duration {
		if freeAt[from] = max(freeAt[from], g.now); m.Copy != nil {
			freeAt[from] = freeAt[from].Add(time.Duration(len(m.Copy.Stations)*perStation) * perSensor)
		} else {
			longest = max(longest, freeAt[from].Sub(g.now))
		}
		return freeAt[from].Sub(g.now) + time.Millisecond
	}
	if g.mustRejoin(3, 2*parts*copySensors*perSensor); longest > replica.SuspectAfter {
		t.Errorf("a beat waited %v behind the copy", longest)
	}
}

func TestCopyOverAWideLineSoonHasFullParts(t *testing.T) {
	const parts = 10
	g, sent := newRig(t, parts*copySensors/(perStation+1)), 0
	g.delay = func(_, _ int, m *Message) time.Duration {
		if m.Copy != nil {
			sent++
		}
		return 15 * time.Millisecond
	}
	g.pass(3 * time.Second) // The servers forget their quicker round trips.
	if g.mustRejoin(3, time.Second); sent > parts+4 {
		t.Errorf("it took %d parts", sent)
	}
}

// A full part takes this line 3 s, and a smaller one its share of that.
func TestFirstCopySendsAPartAgainOnlyIfItWasLost(t *testing.T) {
	const parts, eachTakes = 4, 3 * time.Second
	for lost := range 3 {
		g, sent, stations := newRig(t, parts*copySensors/(perStation+1)), 0, 0
		var freeAt clock.Time
		g.delay = func(_, _ int, m *Message) time.Duration {
			if m.Copy != nil {
				if sent++; sent <= lost {
					return time.Hour
				}
				stations += len(m.Copy.Stations)
				freeAt = max(freeAt, g.now).Add(eachTakes * time.Duration(len(m.Copy.Stations)*(perStation+1)) / copySensors)
			} else if !m.OfCopy() {
				return 0
			}
			return max(0, freeAt.Sub(g.now))
		}
		if g.mustRejoin(3, (parts+1)*eachTakes); stations != parts*copySensors/(perStation+1) {
			t.Errorf("with %d lost, %d stations arrived in %d parts", lost, stations, sent)
		}
	}
}
