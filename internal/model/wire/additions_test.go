package wire

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

// laterRelease knows of so many more additions to each type than this one. Each holds a number, and coded is those that have passed.
type laterRelease struct {
	more  int
	coded []uint64
}

func (r *laterRelease) do(f func()) {
	defer extend(r, &upAdditions, func(up Up) uint64 { return up.Move })()
	defer extend(r, &downAdditions, func(down Down) uint64 { return uint64(down.Stations) })()
	defer extend(r, &frameAdditions, func(f Frame) uint64 { return f.Seq })()
	defer extend(r, &orderAdditions, func(o Order) uint64 { return o.Ack })()
	f()
}

// extend notes only what its first addition codes.
func extend[T any](r *laterRelease, known *additions[T], number func(T) uint64) (undo func()) {
	before := *known
	for i := range r.more {
		*known = append(slices.Clip(*known), addition[T]{
			isIn: func(v T) bool { return number(v)>>i&1 == 0 }, // So also in the zero T, from which a reader starts.
			code: func(c *coder, v T) T {
				if coded := c.gamma(number(v)); i == 0 {
					r.coded = append(r.coded, coded)
				}
				return v
			},
		})
	}
	return func() { *known = before }
}

func TestReaderTakesTheAdditionsThatItKnowsAndSkipsTheRest(t *testing.T) {
	for _, more := range [][2]int{{2, 0}, {2, 1}, {2, 2}, {1, 2}, {0, 2}} {
		writer, reader := laterRelease{more: more[0]}, laterRelease{more: more[1]}
		random, link := rand.New(rand.NewPCG(8, 8)), connect(t)
		for range 100 {
			up, down := filled[Up](random), filled[Down](random)
			// The second time, nothing but an addition is unusual.
			up.Ping, up.Devices, down.Call, down.AskClock = false, Traffic{}, false, false
			for _, sent := range []any{up, down, up, down} {
				r := recorded{direction: directionOf(sent)}
				writer.do(func() { r.message = link.append(nil, sent) })
				reader.do(func() {
					if got := r.read(link); !reflect.DeepEqual(got, sent) {
						t.Fatalf("%v: sent\n%+v\nand got\n%+v", more, sent, got)
					}
				})
			}
		}
		if both := min(more[0], more[1]) > 0; both != (len(reader.coded) > 0) || both && !slices.Equal(reader.coded, writer.coded) {
			t.Errorf("%v: %d were written and %d read, or they differ", more, len(writer.coded), len(reader.coded))
		}
	}
}

func TestOlderServerPassesFramesOnAsAnOlderStationWouldHaveSentThem(t *testing.T) {
	random, later := rand.New(rand.NewPCG(9, 9)), laterRelease{more: 2}
	for range 100 {
		var sent, held Frames = filled[Up](random).Frames, nil
		var data []byte
		later.do(func() { data = testtool.MustGet(sent.MarshalMsg(nil)) })
		testtool.MustGet(held.UnmarshalMsg(data))
		if got, want := testtool.MustGet(held.MarshalMsg(nil)), testtool.MustGet(sent.MarshalMsg(nil)); !slices.Equal(got, want) {
			t.Fatalf("%+v was passed on as %x, and not as %x", sent, got, want)
		}
	}
	if len(later.coded) == 0 {
		t.Error("no frame had an addition")
	}
}

// An older release reads whatever a later one does, and the same.
func FuzzAdditions(f *testing.F) {
	random, link := rand.New(rand.NewPCG(10, 10)), connect(f)
	(&laterRelease{more: 2}).do(func() {
		for range 20 {
			f.Add(link.body(connect(f).append(nil, filled[Up](random))))
			f.Add(link.body(connect(f).append(nil, filled[Down](random))))
		}
	})
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, read := range []func() (any, error){
			func() (any, error) { return NewConnection().Up.ReadUp(data) },
			func() (any, error) { return NewConnection().Down.ReadDown(data) },
		} {
			older, olderErr := read()
			(&laterRelease{more: 2}).do(func() {
				if later, err := read(); err == nil && (olderErr != nil || meaningOf(older) != meaningOf(later)) {
					t.Errorf("a later release reads %+v, and this one %+v, %v", later, older, olderErr)
				}
			})
		}
	})
}
