package replica

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

var (
	deep      = flag.Bool("deep", false, "also search the bounds that take minutes")
	walks     = flag.Uint64("walks", testtool.Sample(300), "how many random walks to take within each of the wide bounds")
	firstWalk = flag.Uint64("seed", 0, "the seed of the first walk")
)

var three, five = []int{1, 2, 3}, []int{1, 2, 3, 4, 5}

var quickBounds = []bounds{
	{name: "a trim", lists: [][]int{three}, appends: 1, queries: 1, trims: 1},
	{name: "a new inventory", lists: [][]int{three}, queries: 2, newInventory: true},
	{name: "one server for another", lists: [][]int{{1}, {1, 2}, {2}}, appends: 1, queries: 1},
}

var deepBounds = []bounds{
	{name: "two batches", lists: [][]int{three}, appends: 2, queries: 1},
	{name: "a late beat", lists: [][]int{three}, appends: 1, queries: 1, delays: 1},
	{name: "a restart", lists: [][]int{three}, appends: 1, queries: 1, restarts: 1},
	{name: "a server leaves", lists: [][]int{three, {1, 2}}, appends: 1, queries: 1},
	{name: "a server joins", lists: [][]int{{1, 2}, three}, appends: 1, queries: 1},
}

// wideBounds are too wide to search in full.
var wideBounds = []bounds{
	{name: "three", lists: [][]int{three}, appends: 4, queries: 8, restarts: 3, delays: 6, trims: 2, newInventory: true},
	{name: "five", lists: [][]int{five}, appends: 4, queries: 8, restarts: 4, delays: 6, trims: 2, newInventory: true},
	{
		name: "all replaced", lists: [][]int{three, {1, 2, 3, 4}, {2, 3, 4}, {2, 3, 4, 5}, {3, 4, 5}, {3, 4, 5, 6}, {4, 5, 6}},
		appends: 6, queries: 12, restarts: 1, delays: 6, trims: 2, newInventory: true,
	},
	{
		name: "there and back", lists: [][]int{three, {1, 2, 3, 4}, three, {1, 2}, {1}, {1, 4}},
		appends: 6, queries: 12, restarts: 2, delays: 6, trims: 2, newInventory: true,
	},
}

// trail is a state and the way to it.
type trail struct {
	*state
	*path
}

type path struct {
	before *path
	last   move
}

// search visits every state that the bounds allow, and tries to heal some of them.
func search(t *testing.T, b bounds) {
	const healEvery = 200
	seen, stack := map[uint64]struct{}{}, []trail{{state: begin(b)}}
	for len(stack) > 0 {
		from := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		for _, m := range from.moves() {
			next, err := from.after(m)
			key := next.fingerprint()
			if _, old := seen[key]; old && err == nil {
				continue
			}
			if seen[key] = struct{}{}; err == nil && len(seen)%healEvery == 0 {
				err = next.heal()
			}
			way := &path{from.path, m}
			if err != nil {
				t.Fatalf("%v after %v", err, way.shortened(b, err))
			}
			if !next.finished() {
				stack = append(stack, trail{next, way})
			}
		}
	}
	t.Logf("%d states", len(seen))
}

func TestEveryOrderOfEventsKeepsTheInvariant(t *testing.T) {
	all := quickBounds
	if *deep {
		all = append(all, deepBounds...)
	}
	for _, b := range all {
		t.Run(b.name, func(t *testing.T) {
			t.Parallel()
			search(t, b)
		})
	}
}

// walk makes random moves. Each link has odds of its own, which change now and then, so that some servers lag far behind.
func walk(b bounds, seed uint64) (*path, error) {
	const steps = 300
	random, at := rand.New(rand.NewPCG(seed, 0)), trail{state: begin(b)}
	var odds [8][8]float64
	for step := range steps {
		if step == 0 || random.IntN(40) == 0 {
			for i := range len(odds) * len(odds) {
				odds[i/len(odds)][i%len(odds)] = []float64{0, 0.1, 1, 1}[random.IntN(4)]
			}
		}
		moves := at.moves()
		for range 1000 {
			m := moves[random.IntN(len(moves))]
			chance := map[string]float64{"restart": 0.03, "trim": 0.05, "delay": 0.03, "late beat": 0.2, "append": 0.1, "query": 0.2, "change": 0.3, "build": 0.1, "copy": 1, "learn": 0.2}[m.what]
			if chance == 0 {
				chance = odds[m.from][m.to]
			}
			if random.Float64() >= chance {
				continue
			}
			next, err := at.after(m)
			if at = (trail{next, &path{at.path, m}}); err != nil {
				return at.path, err
			}
			break
		}
	}
	return at.path, at.heal()
}

func TestRandomWalksKeepTheInvariant(t *testing.T) {
	for _, b := range wideBounds {
		t.Run(b.name, func(t *testing.T) {
			t.Parallel()
			for seed := *firstWalk; seed < *firstWalk+*walks; seed++ {
				if way, err := walk(b, seed); err != nil {
					t.Fatalf("seed %d: %v after %v", seed, err, way.shortened(b, err))
				}
			}
		})
	}
}

// replay makes those of the moves that are possible, and then heals.
func replay(b bounds, moves []move) error {
	s := begin(b)
	for _, m := range moves {
		if !slices.ContainsFunc(s.moves(), func(possible move) bool { return possible.String() == m.String() }) {
			continue
		}
		var err error
		if s, err = s.after(m); err != nil {
			return err
		}
	}
	return s.heal()
}

// shortened is the moves of a path that are needed for its error.
func (p *path) shortened(b bounds, cause error) (moves []move) {
	for ; p != nil; p = p.before {
		moves = slices.Insert(moves, 0, p.last)
	}
	for length := 0; length != len(moves); {
		length = len(moves)
		for i := range slices.Backward(moves) {
			fewer := slices.Delete(slices.Clone(moves), i, i+1)
			if err := replay(b, fewer); err != nil && err.Error() == cause.Error() {
				moves = fewer
			}
		}
	}
	return moves
}

// In this walk a restarted server uses an inventory that its earlier start had wanted, and so must want it too before it counts.
func TestServerWantsTheInventoryThatItJoinsWith(t *testing.T) {
	if way, err := walk(wideBounds[0], 2267); err != nil {
		t.Errorf("%v after %v", err, way.shortened(wideBounds[0], err))
	}
}

// In this walk a barrier would miss a batch if a server that holds nothing counted as heard.
func TestOneOfTheRandomWalksHearsAServerThatHoldsNothing(t *testing.T) {
	if way, err := walk(wideBounds[0], 117); err != nil {
		t.Errorf("%v after %v", err, way.shortened(wideBounds[0], err))
	}
}
