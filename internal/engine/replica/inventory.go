package replica

import (
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// buildPatience is how long a new inventory waits for a server that is running but has not built it.
// That server then answers nothing until it has.
const buildPatience = 5 * time.Second

// followPatience is how long it waits once a peer wants it, which may not hear that server. By then the server has been told of it,
// or has stopped taking its own for the newest.
const followPatience = 400 * time.Millisecond

// inventories is versions of the inventory. One is used only once a majority wants it, and a barrier waits for it as for a
// position. So no server answers from an older inventory than another has.
type inventories struct {
	built, wanted, using uint64
	// followAt is when to want a version that a peer does, although another has not built it.
	builtAt, followAt clock.Time
	// A partition's replica is led: it wants a version once the site has that inForce.
	led     bool
	inForce uint64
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

// awaitsBuild reports whether some server that is running has yet to build a version.
func (r *Replica) awaitsBuild(now clock.Time, version uint64) bool {
	return slices.ContainsFunc(r.peers, func(p *peer) bool { return p.live() && p.heardWithin(now, giveUpAfter) && p.latest.Built < version })
}

// InForce says which version the site has agreed on. A replica that is told this waits for nobody to build one.
func (r *Replica) InForce(version uint64) { r.led, r.inForce = true, version }

func (r *Replica) agreeOnInventory(now clock.Time) {
	// A version that is agreed waits for nobody. A server that joins with it stands in for its earlier start, which may have been needed for that.
	r.want(r.Agreed())
	if r.led {
		r.want(r.inForce)
		return
	}
	wanted := r.wanted
	for _, p := range r.peers {
		if p.live() {
			wanted = max(wanted, p.latest.Wanted)
		}
	}
	if wanted == r.wanted {
		r.followAt = clock.Never
	} else if r.followAt = min(r.followAt, now.Add(followPatience)); now < r.followAt && r.awaitsBuild(now, wanted) {
		return
	}
	if r.built > wanted {
		if !r.awaitsBuild(now, r.built) || now.Sub(r.builtAt) > buildPatience {
			wanted = max(wanted, min(r.built, r.agreed(r.lists, r.built, func(b *Beat) uint64 { return b.Built })))
		}
	}
	r.want(wanted)
}

func (r *Replica) want(version uint64) {
	if version > r.wanted {
		r.wanted, r.followAt, r.news = version, clock.Never, r.news+1
	}
}
