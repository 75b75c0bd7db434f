package standing

import (
	"slices"

	"halden.example/bracket/internal/model/clock"
)

// OldestUnrecorded is when the oldest no was asked that another server may have shown, unknown to this one. It is clock.Never if there is none.
func (b *Scheduler) OldestUnrecorded() clock.Time {
	b.mu.Lock()
	defer b.mu.Unlock()
	oldest := clock.Never
	for _, e := range b.entries {
		oldest = min(oldest, b.oldestNo(e))
	}
	return oldest
}

// oldestNo leaves out those that waited through grace while this server was ready, which were shown by nobody.
func (b *Scheduler) oldestNo(e *entry) clock.Time {
	oldest := clock.Never
	for _, u := range e.unrecorded {
		if asked := clock.Time(u.asked); b.readyAt.Sub(asked) <= grace+e.deadline() {
			oldest = min(oldest, asked)
		}
	}
	return oldest
}

// MayYetRecord reports whether the record may lack a round of a question that this server asked by some time.
func (b *Scheduler) MayYetRecord(name string, askedBy clock.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if e := b.byName[name]; e != nil && (e.begun && e.begunAt <= askedBy || b.oldestNo(e) <= askedBy) {
		return true
	}
	early := func(u unrecorded) bool { return clock.Time(u.asked) <= askedBy }
	return slices.ContainsFunc(b.records, early) || slices.ContainsFunc(b.handedOut, early)
}

// TakeRecords gives the records that the next Work would have had.
func (b *Scheduler) TakeRecords() []func() {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.handOutRecords()
}

func (b *Scheduler) handOutRecords() (records []func()) {
	b.handedOut, b.records = b.records, nil
	for _, u := range b.handedOut {
		records = append(records, u.record)
	}
	return records
}
