package standing

import "halden.example/bracket/internal/model/clock"

// OldestUnrecorded is when the oldest no was asked that another server may have shown, unknown to this one. It is clock.Never if there is none.
// One that waited through grace while this server was ready was shown by nobody.
func (b *Scheduler) OldestUnrecorded() clock.Time {
	b.mu.Lock()
	defer b.mu.Unlock()
	oldest := clock.Never
	for _, e := range b.entries {
		for _, u := range e.unrecorded {
			if asked := clock.Time(u.asked); b.readyAt.Sub(asked) <= grace+milliseconds(e.question.DeadlineMs) {
				oldest = min(oldest, asked)
			}
		}
	}
	return oldest
}

// TakeRecords gives the records that the next Work would have had.
func (b *Scheduler) TakeRecords() (records []func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	records, b.records = b.records, nil
	return records
}
