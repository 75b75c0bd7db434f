package replica

import (
	"errors"
	"fmt"
	"slices"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
)

// The model is real replicas with no network between them. A beat is made when it is delivered, so any may be lost,
// and a few may be kept back to arrive late. Timers decide nothing: each is a move that may come at any time.

// bounds is how much may happen in one run of the model.
type bounds struct {
	name string
	// lists is the voters that the registry's log goes through. The first founds the generation.
	lists                                     [][]int
	appends, queries, restarts, delays, trims int
	// newInventory lets each server build a second version.
	newInventory bool
}

// state is copied at each move, and shares the servers that the move does not touch.
type state struct {
	left bounds
	now  clock.Time
	// log is the members at each index of the registry's log.
	log     []Members
	servers []*modelServer
	delayed []delayedBeat
	// applied has a bit for each batch that any server has applied, and used is the newest inventory behind a barrier.
	applied, used uint64
	batches       uint32
}

type delayedBeat struct {
	to   int
	beat *Beat
}

// modelServer stands in for the node around a replica.
type modelServer struct {
	*Replica
	// learned is how much of the log it has seen. evidence has a bit for each batch that it has applied or copied.
	learned  int
	evidence uint64
	// awaited is what had been applied when it chose its source. A copy waits for a barrier, and so holds at least that.
	awaited uint64
	// query is nil unless a barrier is awaited.
	query *modelQuery
}

// modelQuery holds what a reply must rest on.
type modelQuery struct {
	at            clock.Time
	applied, used uint64
}

func (s *modelServer) Apply(_ Identity, e Entry) int {
	s.evidence |= 1 << e.Batch.Bytes
	return e.Batch.Size()
}

func begin(b bounds) *state {
	s := &state{left: b}
	founders := List{Index: 1, Servers: b.lists[0]}
	first := Members{Generation: 1, Founders: founders, Voters: founders}
	for server := 1; server <= slices.Max(slices.Concat(b.lists...)); server++ {
		first.Starts = append(first.Starts, Identity{server, 1})
	}
	s.log, s.left.lists = []Members{first}, b.lists[1:]
	for _, id := range first.Starts {
		s.servers = append(s.servers, s.start(id, slices.Contains(founders.Servers, id.Server), 0))
	}
	// Those that are yet to be added know of the others, but have not copied.
	for range 2 {
		s.eachPair(func(from, to int) { s.deliver(to, s.beat(from, to, true)) })
	}
	return s
}

func (s *state) start(id Identity, founder bool, inventory uint64) *modelServer {
	m := s.log[len(s.log)-1]
	m.Self, m.Founder = id, founder
	server := &modelServer{learned: len(s.log)}
	server.Replica = New(m, inventory, clock.NewWitnesses(), modelOutputs{server: server})
	return server
}

func (s *state) eachPair(visit func(from, to int)) {
	for from := range s.servers {
		for to := range s.servers {
			if from != to {
				visit(from, to)
			}
		}
	}
}

// beat carries all that the receiver may lack, or none of it. It is nil if the sender does not know the receiver.
func (s *state) beat(from, to int, withRuns bool) *Beat {
	r := s.servers[from].Replica
	p := r.peer(to + 1)
	if p == nil || r.outdated {
		return nil
	}
	s.now++
	b := p.address(s.now, *r.describe(s.now))
	if withRuns && p.latest != nil {
		impatient := *p
		impatient.heardAt, impatient.echoed, impatient.passed = s.now, s.now, map[Identity]passed{}
		b.Runs = r.runsFor(s.now, &impatient)
	}
	return b
}

func (s *state) deliver(to int, b *Beat) {
	if b != nil {
		s.touch(to, func(server *modelServer) { server.Receive(s.now, s.now, b) })
	}
}

// touch changes one server, and then does as a node's tick does.
func (s *state) touch(index int, change func(*modelServer)) {
	server := s.servers[index].clone()
	s.servers[index] = server
	s.now++
	had, attempt := server.evidence, server.attempt
	change(server)
	server.forgetClocks()
	if server.Advance(s.now); server.built > server.using && server.built <= server.Agreed() {
		server.Using(server.built)
		server.Advance(s.now)
	}
	s.applied |= server.evidence &^ had
	if server.attempt != attempt {
		server.awaited = s.applied
	}
	server.openBarrier(s.now)
}

// move is one thing that may happen next.
type move struct {
	what     string
	from, to int
	make     func(s *state, from, to int)
}

func (m move) String() string { return fmt.Sprintf("%s(%d,%d)", m.what, m.from+1, m.to+1) }

func (s *state) moves() (moves []move) {
	may := func(possible bool, what string, from, to int, do func(*state, int, int)) {
		if possible {
			moves = append(moves, move{what, from, to, do})
		}
	}
	s.eachPair(func(from, to int) {
		may(true, "beat", from, to, func(s *state, from, to int) { s.deliver(to, s.beat(from, to, true)) })
		may(s.batches > 0, "bare beat", from, to, func(s *state, from, to int) { s.deliver(to, s.beat(from, to, false)) })
		may(s.left.delays > 0, "delay", from, to, (*state).delay)
	})
	for i, d := range s.delayed {
		may(true, "late beat", i, d.to, func(s *state, i, to int) {
			s.deliver(to, s.delayed[i].beat)
			s.delayed = slices.Delete(slices.Clone(s.delayed), i, i+1)
		})
	}
	for i, server := range s.servers {
		source, _ := server.Source()
		may(s.left.appends > 0 && server.Live() && (i == 0 || !s.symmetric()), "append", i, i, (*state).appendAt)
		may(s.left.queries > 0 && server.query == nil && (s.applied != 0 || s.left.newInventory), "query", i, i, (*state).ask)
		may(s.left.restarts > 0, "restart", i, i, (*state).restart)
		may(s.left.trims > 0 && server.evidence != 0, "trim", i, i, (*state).trim)
		may(s.mayCopy(server), "copy", source-1, i, (*state).copy)
		may(s.left.newInventory && server.built == 0, "build", i, i, (*state).build)
		for index := server.learned; index < len(s.log); index++ {
			may(true, "learn", index, i, (*state).learn)
		}
	}
	may(len(s.left.lists) > 0, "change", 0, 0, (*state).changeVoters)
	return moves
}

// symmetric reports whether it makes no difference which server writes the first batch, since all orders of all else are tried.
func (s *state) symmetric() bool {
	return s.batches == 0 && len(s.left.lists) == 0 && len(s.log[0].Founders.Servers) == len(s.servers) &&
		len(s.log[len(s.log)-1].Voters.Servers) == len(s.servers)
}

// finished reports whether no reply is left to check.
func (s *state) finished() bool {
	return s.left.queries == 0 && !slices.ContainsFunc(s.servers, func(server *modelServer) bool { return server.query != nil })
}

func (s *state) delay(from, to int) {
	if b := s.beat(from, to, true); b != nil {
		s.left.delays--
		s.delayed = append(slices.Clip(s.delayed), delayedBeat{to, b})
	}
}

func (s *state) appendAt(i, _ int) {
	s.left.appends--
	s.touch(i, func(server *modelServer) { server.Append(s.now, &evidence.Batch{Bytes: uint64(s.batches)}) })
	s.batches++
}

func (s *state) ask(i, _ int) {
	s.left.queries--
	s.touch(i, func(server *modelServer) {
		server.query = &modelQuery{s.now, s.applied, s.used}
		server.Confirm()
	})
}

func (s *state) restart(i, _ int) {
	s.left.restarts--
	m := s.log[len(s.log)-1]
	m.Voters.Index++
	id := Identity{i + 1, m.Voters.Index}
	m.Starts, _ = raised(m.Starts, id)
	s.log = append(slices.Clip(s.log), m)
	s.servers[i] = s.start(id, false, 0)
}

func (s *state) trim(i, _ int) {
	s.left.trims--
	s.touch(i, func(server *modelServer) {
		for _, stream := range server.streams {
			server.trim(s.now.Add(2*keepFor), stream)
		}
	})
}

func (s *state) mayCopy(server *modelServer) bool {
	source, _ := server.Source()
	return source != 0 && s.servers[source-1].self == server.Latest(source) && server.awaited&^s.servers[source-1].evidence == 0
}

func (s *state) copy(from, to int) {
	s.touch(to, func(server *modelServer) {
		server.evidence |= s.servers[from].evidence
		server.Copied()
	})
}

func (s *state) build(i, _ int) {
	// It was built so long ago that no other server is waited for.
	s.touch(i, func(server *modelServer) { server.Built(s.now.Add(-2*buildPatience), 1) })
}

func (s *state) learn(index, i int) {
	s.touch(i, func(server *modelServer) {
		server.learned = index + 1
		server.Configure(s.log[index])
	})
}

func (s *state) changeVoters(_, _ int) {
	m := s.log[len(s.log)-1]
	m.Voters = List{m.Voters.Index + 1, s.left.lists[0]}
	s.log, s.left.lists = append(slices.Clip(s.log), m), s.left.lists[1:]
}

// after returns the state that a move leads to, and an error if that breaks the invariant.
func (s *state) after(m move) (*state, error) {
	next := *s
	next.servers = slices.Clone(s.servers)
	m.make(&next, m.from, m.to)
	return &next, next.answerQueries()
}

func (s *state) answerQueries() error {
	for _, server := range s.servers {
		q := server.query
		if confirmed := server.Confirmed(); q == nil || confirmed < q.at {
			continue
		}
		if q.applied&^server.evidence != 0 {
			return fmt.Errorf("server %d passed a barrier without a batch that had been applied", server.self.Server)
		} else if server.using < q.used {
			return fmt.Errorf("server %d passed a barrier with an old inventory", server.self.Server)
		}
		server.query, s.used = nil, max(s.used, server.using) // Only the move's own copy of a server can have passed one.
	}
	return nil
}

// heal lets all get through, and then demands that each voter answers, that the lists settle and that old streams go.
// It excuses a state in which no majority has kept its memory, since that needs a new generation.
func (s *state) heal() error {
	next := *s
	s = &next
	s.servers, s.delayed = slices.Clone(s.servers), nil
	for i := range s.servers {
		s.learn(len(s.log)-1, i)
		s.build(i, i)
	}
	const rounds = 30
	voters, asked, lost := s.log[len(s.log)-1].Voters.Servers, false, false
	for range rounds {
		s.now = s.now.Add(BeatEvery)
		s.eachPair(func(from, to int) { s.deliver(to, s.beat(from, to, true)) })
		for i, server := range s.servers {
			if source, _ := server.Source(); s.mayCopy(server) {
				s.copy(source-1, i)
			}
			lost = lost || byMajority(server.lists, func(n int) uint64 { return oneIf(s.servers[n-1].Live()) }) == 0
		}
		if err := s.answerQueries(); err != nil {
			return err
		}
		if slices.ContainsFunc(voters, func(n int) bool { return !s.servers[n-1].settled(voters) }) {
			continue
		} else if asked {
			return nil
		}
		for _, n := range voters {
			s.ask(n-1, n-1)
		}
		asked = true
	}
	if lost {
		return nil
	}
	return errors.New("the servers did not settle")
}

func (s *modelServer) settled(voters []int) bool {
	ended := func(stream *stream) bool { return stream.Identity != s.Latest(stream.Server) }
	return s.Live() && s.query == nil && s.using == 1 && len(s.lists) == 1 && slices.Equal(s.Servers(), voters) && !slices.ContainsFunc(s.streams, ended)
}
