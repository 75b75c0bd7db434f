package replica

import (
	"slices"
	"time"

	"halden.example/bracket/internal/clock"
)

// buildPatience is how long a new inventory waits for a server that is running but has not built it.
// That server then answers nothing until it has.
const buildPatience = 5 * time.Second

// inventories is versions of the inventory. One is used only once a majority wants it, and a barrier waits for it as for a
// position. So no server answers from an older inventory than another has.
type inventories struct {
	built, wanted, using uint64
	builtAt              clock.Time
}

func wantedIn(b *Beat) uint64 { return b.Wanted }

// Built says that this server is ready to use a version of the inventory.
func (r *Replica) Built(now clock.Time, version uint64) {
	r.built, r.builtAt, r.news = version, now, r.news+1
}

// Agreed is the newest version that may be used.
func (r *Replica) Agreed() uint64 { return r.agreed(r.lists, r.wanted, wantedIn) }

// Using says which version this server now answers from.
func (r *Replica) Using(version uint64) { r.using = version }

// LacksInventory reports whether the others have moved on to a version that this server has yet to build.
func (r *Replica) LacksInventory() bool { return r.wanted > r.built }

// HasNewestInventory reports, without a barrier, that no server can be using a later version than this one.
// None has told of one, and a majority has heard from this server so lately that it would wait for it to build one.
func (r *Replica) HasNewestInventory(now clock.Time) bool {
	ahead := func(p *peer) bool { return p.live() && p.heardWithin(now, giveUpAfter) && p.latest.Built > r.using }
	return r.Live() && r.InTouch(now, 2*SuspectAfter) && max(r.built, r.wanted) <= r.using && !slices.ContainsFunc(r.peers, ahead)
}

func (r *Replica) agreeOnInventory(now clock.Time) {
	wanted := r.wanted
	for _, p := range r.peers {
		if p.live() {
			wanted = max(wanted, p.latest.Wanted)
		}
	}
	if r.built > wanted {
		building := func(p *peer) bool { return p.live() && p.heardWithin(now, giveUpAfter) && p.latest.Built < r.built }
		if !slices.ContainsFunc(r.peers, building) || now.Sub(r.builtAt) > buildPatience {
			wanted = max(wanted, min(r.built, r.agreed(r.lists, r.built, func(b *Beat) uint64 { return b.Built })))
		}
	}
	if wanted > r.wanted {
		r.wanted, r.news = wanted, r.news+1
	}
}
