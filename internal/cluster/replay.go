package cluster

import "iter"

// replaySteps applies a whole log, whose last entries may or may not have been committed.
// It comes in steps, to be run in order, so that a server that is stopping need not finish it.
func replaySteps(log Stored, state LogReader) iter.Seq[func()] {
	return func(yield func(func()) bool) {
		var start []byte
		if log.snapshot != nil {
			start = log.snapshot.state
		}
		if !yield(func() { state.Restore(start) }) {
			return
		}
		var parts assembly
		for _, entry := range log.entries {
			if pieces := parts.add(entry); pieces != nil && !yield(func() { state.Apply(join(pieces...)) }) {
				return
			}
		}
	}
}

func replay(log Stored, state LogReader) {
	for step := range replaySteps(log, state) {
		step()
	}
}
