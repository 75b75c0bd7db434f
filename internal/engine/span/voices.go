package span

import (
	"sync"
	"sync/atomic"

	"halden.example/bracket/internal/model/clock"
)

// Voices is when each partition last spoke from its evidence, to a server's relay or to any of its coordinators.
// The zero value has heard none. It is safe for concurrent use.
type Voices struct{ byPartition sync.Map }

func (v *Voices) hear(now clock.Time, partition uint64) { v.of(partition).Store(int64(now)) }

func (v *Voices) heardAt(partition uint64) clock.Time { return clock.Time(v.of(partition).Load()) }

func (v *Voices) of(partition uint64) *atomic.Int64 {
	at, found := v.byPartition.Load(partition)
	if !found {
		never := new(atomic.Int64)
		never.Store(int64(-clock.Never))
		at, _ = v.byPartition.LoadOrStore(partition, never)
	}
	return at.(*atomic.Int64)
}
