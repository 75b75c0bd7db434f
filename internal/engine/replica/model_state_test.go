package replica

import (
	"hash/maphash"
	"slices"

	"halden.example/bracket/internal/model/clock"
)

type modelOutputs struct{ server *modelServer }

func (o modelOutputs) Apply(stream Identity, e Entry) int { return o.server.Apply(stream, e) }
func (modelOutputs) Send(int, *Beat)                      {}
func (modelOutputs) Held(Identity, Entry)                 {}

// clone shares only what a replica never changes in place.
func (s *modelServer) clone() *modelServer {
	r := *s.Replica
	server := &modelServer{Replica: &r, learned: s.learned, evidence: s.evidence, awaited: s.awaited, query: s.query}
	r.out, r.peers, r.streams, r.open = modelOutputs{server}, cloneEach(r.peers), cloneEach(r.streams), cloneEach(r.open)
	if i := slices.Index(s.peers, s.source); i >= 0 {
		r.source = r.peers[i]
	}
	for _, stream := range r.streams {
		stream.log = slices.Clone(stream.log)
	}
	for _, b := range r.open {
		b.answers = slices.Clip(b.answers)
	}
	server.forgetClocks()
	return server
}

// forgetClocks keeps them out of the model, whose one clock loses no time.
func (s *modelServer) forgetClocks() {
	s.witnesses = clock.NewWitnesses()
	for _, p := range s.peers {
		p.clock = clock.Witness{}
	}
}

func cloneEach[T any](pointers []*T) []*T {
	values, clones := make([]T, len(pointers)), make([]*T, len(pointers))
	for i, p := range pointers {
		values[i], clones[i] = *p, &values[i]
	}
	return clones
}

func oneIf(test bool) uint64 {
	if test {
		return 1
	}
	return 0
}

// digest is all of a state that decides what may follow. Times count only by their order against open barriers.
type digest struct {
	*state
	bytes []byte
}

var digestSeed = maphash.MakeSeed()

func (s *state) fingerprint() uint64 {
	d := digest{s, make([]byte, 0, 512)}
	d.add(s.applied, s.used, uint64(s.batches))
	d.ints(len(s.left.lists), s.left.queries, s.left.restarts, s.left.delays, s.left.trims)
	for _, m := range s.log {
		d.ints(m.Voters.Servers...)
		d.identities(m.Starts)
	}
	for _, server := range s.servers {
		d.server(server)
	}
	for _, late := range s.delayed {
		b, receiver := late.beat, s.servers[late.to]
		p := receiver.peer(b.From.Server)
		d.beat(b)
		d.lists(b.Lists)
		d.retirements(b.Retired)
		d.add(uint64(late.to), b.EchoOf, d.barriersBy(receiver.self, b.Echo), oneIf(p != nil && p.latest != nil && p.latest.Sent > b.Sent))
		for _, run := range b.Runs {
			d.add(uint64(run.Stream.Server), run.Stream.Start, run.First, uint64(len(run.Entries)))
		}
	}
	return maphash.Bytes(digestSeed, d.bytes)
}

func (d *digest) add(numbers ...uint64) {
	for _, n := range numbers {
		d.bytes = append(d.bytes, byte(n))
	}
	d.bytes = append(d.bytes, 0xff)
}

func (d *digest) ints(numbers ...int) {
	for _, n := range numbers {
		d.bytes = append(d.bytes, byte(n))
	}
	d.add()
}

func (d *digest) identities(ids []Identity) {
	for server := range d.servers {
		d.bytes = append(d.bytes, byte(startOf(ids, server+1)))
	}
}

func (d *digest) retirements(retired []Retirement) {
	for server := range d.servers {
		x := retirementOf(retired, server+1)
		d.add(x.Before.Start, x.Entries)
	}
}

func (d *digest) lists(lists []List) {
	for _, l := range lists {
		d.add(l.Index)
	}
	d.add()
}

// barriersBy counts the barriers that a beat which a server sent at the given time could answer.
func (d *digest) barriersBy(id Identity, sent clock.Time) (n uint64) {
	if server := d.servers[id.Server-1]; server.self == id {
		for _, b := range server.open {
			n += oneIf(b.at <= sent)
		}
	}
	return n
}

// positions leaves out the order of streams, and those that are empty.
func (d *digest) positions(positions []Position, heldOnly bool) {
	for server := range d.servers {
		for _, p := range positions {
			if p.Stream.Server != server+1 || p.Held == 0 {
				continue
			}
			if d.add(uint64(server), p.Stream.Start, p.Held); !heldOnly {
				d.add(p.Trimmed, p.Applied)
			}
		}
	}
	d.add()
}

func (d *digest) beat(b *Beat) {
	d.add(uint64(b.From.Server), b.From.Start, oneIf(b.Live), b.Wanted, b.Built, d.barriersBy(b.From, b.Sent))
	d.identities(b.Starts)
	d.positions(b.Positions, false)
}

func (d *digest) barrier(b *barrier) {
	d.lists(b.lists)
	for server := range d.servers {
		if answer := b.answerOf(server + 1); answer != nil {
			d.add(uint64(server), answer.Wanted)
			d.positions(answer.Positions, true)
		}
	}
	d.add()
}

func (d *digest) server(s *modelServer) {
	source, _ := s.Source()
	d.add(s.self.Start, uint64(s.learned), s.evidence, oneIf(s.live), oneIf(s.outdated), oneIf(s.copied), uint64(source), s.built, s.wanted, s.using)
	if source != 0 {
		d.add(s.awaited)
	}
	d.identities(s.starts)
	d.retirements(s.retired)
	d.lists(s.lists)
	d.positions(s.positions(), false)
	if q := s.query; q != nil {
		d.add(q.applied, q.used, d.barriersBy(s.self, q.at-1))
	}
	for server := range d.servers {
		if p := s.peer(server + 1); p != nil && p.latest != nil {
			d.beat(p.latest)
			d.add(oneIf(p.latest.EchoOf == s.self.Start))
		}
	}
	d.ints(len(s.open))
	for _, b := range s.open {
		d.barrier(b)
	}
	if s.settling != nil {
		d.barrier(s.settling)
	}
}
