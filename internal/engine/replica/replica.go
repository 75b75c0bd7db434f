package replica

import (
	"slices"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
)

// Outputs is where a replica's work goes.
type Outputs interface {
	Send(server int, b *Beat)
	// Held shows another server's entry as it arrives. It may never become stable.
	Held(stream Identity, e Entry)
	// Apply takes each stream's stable entries in order. It returns their work, which is at least the batch's size.
	Apply(stream Identity, e Entry) (work int)
}

// Members is the cluster as the registry's log has it.
type Members struct {
	Cluster string
	// Group is the Raft group that began the generation. One that was founded on old disks may repeat another's number.
	Group      uint64
	Generation uint64
	// Founders is the list with which the generation began, and Voters the present one.
	Founders, Voters List
	Starts           []Identity
	Self             Identity
	// Founder says that Self was running when the generation began, and so has nothing to copy.
	Founder bool
}

// Replica lasts for one generation and one identity. It is not safe for concurrent use.
type Replica struct {
	// siteBegan is nil unless it shares the site's age.
	siteBegan *clock.Time
	// OnGrid has routine beats leave at the multiples of Grid.
	OnGrid bool

	out        Outputs
	cluster    string
	group      uint64
	generation uint64
	self       Identity

	live, leaving bool
	// outdated is set once a later generation, or a later start of this server, has been heard of.
	outdated bool
	members
	peers   []*peer
	streams []*stream
	barriers
	joining
	inventories
	healing
	witnesses *clock.Witnesses
	// trip is the round trip to a majority, and nearestTrip that to the nearest peer.
	trip, nearestTrip time.Duration
	distant           bool
	// news counts the changes that peers should hear of at once.
	news uint64
}

// New returns a replica that holds nothing, on a server that is using the given version of the inventory.
// Its peers become witnesses of the clock, and the caller must settle what they find before each Advance.
func New(m Members, inventory uint64, witnesses *clock.Witnesses, out Outputs) *Replica {
	r := &Replica{
		out: out, cluster: m.Cluster, group: m.Group, generation: m.Generation, self: m.Self, live: m.Founder, trip: unknownTrip,
		witnesses:   witnesses,
		members:     members{lists: []List{m.Founders}},
		barriers:    barriers{openedAt: -clock.Never, confirmed: -clock.Never},
		inventories: inventories{built: inventory, wanted: inventory, using: inventory, followAt: clock.Never},
	}
	r.Configure(m)
	return r
}

// Self is this replica's identity.
func (r *Replica) Self() Identity { return r.self }

// Generation is the one that this replica belongs to.
func (r *Replica) Generation() uint64 { return r.generation }

// Within reports whether the members are of this replica's cluster and generation.
func (r *Replica) Within(m Members) bool {
	return m.Cluster == r.cluster && m.Group == r.group && m.Generation == r.generation
}

// Live reports whether this server has caught up, and counts.
func (r *Replica) Live() bool { return r.live && !r.outdated }

// Leave tells the peers to count on this server for no field links. It goes on holding and confirming.
func (r *Replica) Leave() { r.leaving, r.news = true, r.news+1 }

// WantsLinks is false too for a server that lacks the inventory, since it could not tell stations of their new sensors.
func (r *Replica) WantsLinks() bool { return !r.leaving && !r.LacksInventory() && !r.Removed() }

// Receive takes a peer's beat, which reached this machine at the given time.
func (r *Replica) Receive(now, arrived clock.Time, b *Beat) {
	if b.Cluster != r.cluster {
		return
	}
	r.outdated = r.outdated || b.Generation > r.generation
	if b.Generation != r.generation || b.Group != r.group {
		return
	}
	// These come first, or a position could be counted together with one that a restarted server has forgotten.
	r.SetFences(now, b.Fences)
	r.learnStarts(b.Starts)
	r.learnLists(b.Lists)
	r.followVoters()
	p := r.peer(b.From.Server)
	if r.outdated || p == nil || p.Identity != b.From || p.latest != nil && b.Sent <= p.latest.Sent {
		return
	}
	p.latest, p.arrivedAt, p.heardAt, p.owed = b, arrived, now, p.owed || b.Urgent
	r.learnRetired(b.Retired)
	if b.EchoOf != r.self.Start {
		p.owed = true
		return
	}
	p.lastTrip = clock.Trip{Sent: b.Echo, Heard: b.Sent.Add(-b.Held), Spoke: b.Sent, Back: arrived}
	r.witnesses.Hear(&p.clock, p.lastTrip, true)
	if b.Echo > p.echoed {
		p.echoed, p.answeredAt = b.Echo, now
		p.trips.note(now, max(0, arrived.Sub(b.Echo)-b.Held))
	}
	for i := range b.Runs {
		r.take(now, p, &b.Runs[i])
	}
	r.noteAnswer(p, b)
}

// Advance applies what has become stable, and passes the barriers that it can. It reports whether it left some for later.
func (r *Replica) Advance(now clock.Time) (behind bool) {
	if r.outdated {
		return false
	}
	r.measureDistance(now)
	r.catchUp(now)
	for _, s := range r.streams {
		behind = r.applyStable(s) || behind
		r.trim(now, s)
	}
	r.agreeOnInventory(now)
	r.passBarriers(now)
	r.settleLists()
	r.retireStreams()
	return behind
}

// Append adds a batch to this server's stream. The caller must not change it afterwards.
func (r *Replica) Append(now clock.Time, b *evidence.Batch) {
	if !r.outdated {
		r.stream(r.self).add(now, Entry{evidence.Moment{Earliest: now, Latest: now}, b})
		r.news++
	}
}

// Beat sends what is due. Call it after every batch of inputs, and at least every BeatEvery.
func (r *Replica) Beat(now clock.Time) {
	if r.outdated {
		return
	}
	urgent := r.openBarrier(now)
	var common *Beat
	for _, p := range r.peers {
		// The voters must hear each other to join or to ask for a renewal, even if none is in another's lists.
		if !r.listed(p.Server) && !p.heardWithin(now, keepFor) && !slices.Contains(r.voters.Servers, p.Server) {
			continue
		}
		runs := r.runsFor(now, p)
		// A silent peer is sent no more than it could read on waking.
		eager := p.heardWithin(now, giveUpAfter) && (urgent || p.owed || p.told != r.news)
		if len(runs) == 0 && !eager && !r.beatIsDue(now, p) {
			continue
		}
		if common == nil {
			common = r.describe(now)
		}
		b := p.address(now, *common)
		b.Runs, b.Urgent = runs, urgent
		p.sentAt, p.told, p.owed = now, r.news, false
		r.out.Send(p.Server, b)
	}
}

func (r *Replica) beatIsDue(now clock.Time, p *peer) bool {
	return now.Sub(p.sentAt) >= BeatEvery || r.OnGrid && now.Sample(Grid) > p.sentAt.Sample(Grid)
}

// address gives a beat its echo of this peer's last.
func (p *peer) address(now clock.Time, b Beat) *Beat {
	if p.latest != nil {
		b.Echo, b.Held, b.EchoOf = p.latest.Sent, now.Sub(p.arrivedAt), p.Start
	}
	return &b
}

func (r *Replica) describe(now clock.Time) *Beat {
	b := &Beat{
		Cluster: r.cluster, Group: r.group, Generation: r.generation, From: r.self, Sent: now, Live: r.live, Leaving: !r.WantsLinks(),
		Starts: r.starts, Retired: r.retired, Lists: r.lists, Positions: r.positions(), Built: r.built, Wanted: r.wanted, Trip: r.trip,
		Fences: r.fences, NodeLoad: r.nodeLoad,
	}
	if s := r.standing; s != nil {
		b.Placed, b.FieldLinks, b.Lagging = s.Placed+1, s.FieldLinks+1, r.lagging(now)
	}
	if r.siteBegan != nil {
		b.SiteAge = now.Sub(*r.siteBegan)
	}
	for _, p := range r.peers {
		if !p.heardWithin(now, SuspectAfter) {
			b.Suspects = append(b.Suspects, p.Server)
		}
	}
	return b
}

func (r *Replica) peer(server int) *peer {
	if i := slices.IndexFunc(r.peers, func(p *peer) bool { return p.Server == server }); i >= 0 {
		return r.peers[i]
	}
	return nil
}
