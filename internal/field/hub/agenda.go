package hub

import (
	"container/heap"
	"slices"

	"halden.example/bracket/internal/model/clock"
)

// agenda is a heap of all the devices, by when each must next be attended to.
type agenda []*device

func (a *agenda) set(d *device, wake clock.Time) {
	d.wake = wake
	heap.Fix(a, d.place)
}

func (a *agenda) Len() int           { return len(*a) }
func (a *agenda) Less(i, j int) bool { return (*a)[i].wake < (*a)[j].wake }

func (a *agenda) Pop() any {
	last := len(*a) - 1
	d := (*a)[last]
	*a = slices.Delete(*a, last, last+1)
	return d
}

func (a *agenda) Swap(i, j int) {
	all := *a
	all[i], all[j] = all[j], all[i]
	all[i].place, all[j].place = i, j
}

func (a *agenda) Push(d any) {
	d.(*device).place = len(*a)
	*a = append(*a, d.(*device))
}
