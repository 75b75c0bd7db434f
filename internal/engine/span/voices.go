package span

import (
	"slices"
	"sync"
	"sync/atomic"

	"halden.example/bracket/internal/model/clock"
)

// Voices is when each partition last showed that it works, to a server's relay or to any of its coordinators.
// The zero value has heard none. It is safe for concurrent use.
type Voices struct{ byPartition sync.Map }

type voice struct {
	heardAt atomic.Int64
	// owes says that it has been asked in vain since.
	owes atomic.Bool
}

func (v *Voices) hear(now clock.Time, partition uint64) {
	own := v.of(partition)
	own.heardAt.Store(int64(now))
	own.owes.Store(false)
}

func (v *Voices) miss(partition uint64) { v.of(partition).owes.Store(true) }

func (v *Voices) heardAt(partition uint64) clock.Time {
	return clock.Time(v.of(partition).heardAt.Load())
}

func (v *Voices) owing() (partitions []uint64) {
	for partition, own := range v.byPartition.Range {
		if own.(*voice).owes.Load() {
			partitions = append(partitions, partition.(uint64))
		}
	}
	slices.Sort(partitions)
	return partitions
}

func (v *Voices) of(partition uint64) *voice {
	own, found := v.byPartition.Load(partition)
	if !found {
		unheard := new(voice)
		unheard.heardAt.Store(int64(-clock.Never))
		own, _ = v.byPartition.LoadOrStore(partition, unheard)
	}
	return own.(*voice)
}
