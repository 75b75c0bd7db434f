package replica

import (
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
)

const (
	// keepFor is how long an applied entry is kept for a peer that lacks it. One that is further behind copies afresh.
	keepFor = 5 * time.Second
	// beatSize bounds the work in one beat, in sensors spoken of, so that catching up starves nothing else.
	beatSize = 8192
	// applySize bounds what is applied of a stream at a time, so that a server that is behind still beats.
	applySize = 4096
)

// stream is this server's unbroken prefix of one stream.
type stream struct {
	Identity
	trimmed, applied uint64
	// log is the entries after trimmed.
	log []logged
}

type logged struct {
	Entry
	heldAt clock.Time
}

func (s *stream) held() uint64 { return s.trimmed + uint64(len(s.log)) }

func (s *stream) at(number uint64) *logged { return &s.log[number-s.trimmed-1] }

func (s *stream) add(now clock.Time, e Entry) { s.log = append(s.log, logged{e, now}) }

// stream returns the named stream, which it begins if need be.
func (r *Replica) stream(id Identity) *stream {
	i := slices.IndexFunc(r.streams, func(s *stream) bool { return s.Identity == id })
	if i < 0 {
		i, r.streams = len(r.streams), append(r.streams, &stream{Identity: id})
	}
	return r.streams[i]
}

func (r *Replica) positions() []Position {
	all := make([]Position, len(r.streams))
	for i, s := range r.streams {
		all[i] = Position{s.Identity, s.trimmed, s.applied, s.held()}
	}
	return all
}

func (b *Beat) position(stream Identity) Position {
	if i := slices.IndexFunc(b.Positions, func(p Position) bool { return p.Stream == stream }); i >= 0 {
		return b.Positions[i]
	}
	return Position{}
}

func heldIn(stream Identity) func(*Beat) uint64 {
	return func(b *Beat) uint64 { return b.position(stream).Held }
}

// take adds what is new in a run.
func (r *Replica) take(now clock.Time, from *peer, run *Run) {
	// Retiring a stream asks only the listed servers what they hold of it.
	if r.isRetired(run.Stream) || run.Stream != from.Identity && !r.listed(from.Server) {
		return
	}
	s := r.stream(run.Stream)
	for i, e := range run.Entries {
		if run.First+uint64(i) != s.held()+1 {
			continue
		}
		e = from.localize(e)
		s.add(now, e)
		r.news++
		r.out.Held(s.Identity, e)
	}
}

func (r *Replica) applyStable(s *stream) (behind bool) {
	if s.applied == s.held() {
		return false
	}
	stable := r.agreed(r.lists, s.held(), heldIn(s.Identity))
	for _, p := range r.peers {
		if p.latest != nil {
			stable = max(stable, p.latest.position(s.Identity).Applied)
		}
	}
	for room := applySize; s.applied < min(stable, s.held()); {
		if room <= 0 {
			return true
		}
		s.applied++
		room -= r.out.Apply(s.Identity, s.at(s.applied).Entry)
	}
	return false
}

func (r *Replica) trim(now clock.Time, s *stream) {
	everywhere := s.applied
	for _, p := range r.peers {
		if p.heardWithin(now, keepFor) {
			everywhere = min(everywhere, p.latest.position(s.Identity).Held)
		} else if r.listed(p.Server) {
			everywhere = 0 // It may still hear this server, and be getting its entries through another.
		}
	}
	for s.trimmed < s.applied && (s.trimmed < everywhere || now.Sub(s.log[0].heldAt) > keepFor) {
		s.log[0], s.log, s.trimmed = logged{}, s.log[1:], s.trimmed+1
	}
}

// runsFor is this server's new entries, and those of any stream that the peer has lacked for a round trip.
func (r *Replica) runsFor(now clock.Time, p *peer) (runs []Run) {
	if !p.heardWithin(now, giveUpAfter) {
		return nil
	}
	room := beatSize
	for _, s := range r.streams {
		has, sent := p.latest.position(s.Identity).Held, p.passed[s.Identity]
		if has < s.trimmed || has >= s.held() {
			continue
		}
		from := max(has, sent.through) + 1
		overdue := max(s.at(has+1).heldAt, sent.at) < p.echoed
		if overdue {
			from, sent.at = has+1, now
		} else if s.Identity != r.self {
			continue
		}
		run := Run{Stream: s.Identity, First: from}
		for sent.through = from - 1; sent.through < s.held() && room > 0; sent.through++ {
			next := s.at(sent.through + 1)
			if s.Identity != r.self && next.heldAt >= p.echoed {
				break
			}
			if room -= next.Batch.Size(); next.heldAt < now.Add(-BeatEvery) {
				sent.at = now // It waited for room, so its round trip begins only now.
			}
			run.Entries = append(run.Entries, next.Entry)
		}
		if len(run.Entries) > 0 {
			runs, p.passed[s.Identity] = append(runs, run), sent
		}
	}
	return runs
}
