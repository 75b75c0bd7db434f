package custody

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// neighboured lists the units that their readers are wary of.
func (w *world) neighboured() (units []int) {
	for _, p := range w.processes {
		for at := range p.readers {
			if d, _ := deviceAt(w.sourceOf(at.unit, at.spelling)); p.reads(at.unit) && p.holder.HasNeighbours(at.station, d) {
				units = append(units, at.unit)
			}
		}
	}
	return sorted(units)
}

func TestProcessesAreWaryOfAGatewayThatAMoveHasSharedOut(t *testing.T) {
	for name, c := range map[string]struct {
		move   func(*world)
		serial bool
		want   []int
	}{
		"edited":              {func(w *world) { w.units[2] = "b" }, false, []int{1, 2}},
		"renamed":             {func(w *world) { w.units[2], w.suffixes[2] = "b", "new" }, false, []int{1, 2}},
		"assigned":            {func(w *world) { w.owners["c"] = "q" }, false, []int{1, 2}},
		"two ways":            {func(w *world) { w.units[1], w.units[2] = "d", "b" }, false, []int{1, 2}},
		"whole":               {func(w *world) { w.units[1], w.units[2] = "b", "b" }, false, nil},
		"within a process":    {func(w *world) { w.units[2] = "a" }, false, nil},
		"rewired":             {func(w *world) { w.units[2], w.spellings[2] = "b", 2 }, false, nil},
		"numbered replies":    {func(w *world) { w.units[2] = "b" }, true, nil},
		"another substation":  {func(w *world) { w.units[4] = "b" }, false, nil},
		"one that is like it": {func(w *world) { w.units[3], w.units[101], w.units[102] = "b", "b", "b" }, false, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, 1)
				w.serial, w.spellings[3], w.addresses = c.serial, 1, map[int]string{0: "10.0.0.1", 2: "10.0.0.2"}
				w.change(func() {
					w.units, w.owners = map[int]string{1: "a", 2: "c", 3: "a"}, map[string]string{"a": "p", "b": "q", "c": "p", "d": "r"}
				})
				for i, name := range []string{"p", "q", "r"} {
					w.start(name, uint64(1+i))
				}
				w.expect(3*time.Second, 2, "p")
				w.change(func() { c.move(w) })
				w.run(4 * time.Second)
				w.processes["q"].end(true)
				w.start("q", 2)
				if w.run(4 * time.Second); !slices.Equal(w.neighboured(), c.want) || w.readerOf(1) == "" || w.readerOf(2) == "" {
					t.Errorf("they are wary of %v, and wait for %v", w.neighboured(), w.latest.Awaited)
				}
				if len(c.want) > 0 {
					w.change(func() { w.units[1], w.units[2] = "a", "a" })
					if w.run(4 * time.Second); len(w.neighboured()) > 0 {
						t.Errorf("they are still wary of %v", w.neighboured())
					}
				}
			})
		})
	}
}
