package standing

import "slices"

// unrecorded is a reply of this server's. If it says no, the history would show that, so its record waits until some server does.
// One that none shows is a round that was never asked.
type unrecorded struct {
	asked  int64
	record func()
}

// appendRecent keeps only a few rounds, since a server that hears no majority soon stops asking.
func appendRecent[T any](rounds []T, round T) []T {
	const kept = 4
	return append(rounds[max(0, len(rounds)+1-kept):], round)
}

func (b *Scheduler) record(e *entry, asked int64) {
	if i := slices.IndexFunc(e.unrecorded, func(u unrecorded) bool { return u.asked == asked }); i >= 0 {
		b.records = append(b.records, e.unrecorded[i])
		e.unrecorded = slices.Delete(e.unrecorded, i, i+1)
	}
}

func (b *Scheduler) hearOfRecords(e *entry, r *Result) {
	for _, asked := range r.YoursShown {
		b.record(e, asked)
	}
	if r.Recorded { // The list is copied, since a post may share it.
		e.noesShown[r.Server] = slices.DeleteFunc(slices.Clone(e.noesShown[r.Server]), func(asked int64) bool { return asked == r.Asked })
	}
}
