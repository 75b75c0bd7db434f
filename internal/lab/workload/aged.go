package workload

import "time"

// Aged returns the workload with a max_age_ms on each query that has at least some deadline, and takes one. An age of zero changes nothing.
func (w *Workload) Aged(age, fromDeadline time.Duration) *Workload {
	aged := *w
	aged.Queries = func() ([]Query, error) {
		queries, err := w.Queries()
		for i := 0; i < len(queries) && age > 0; i++ {
			if q := &queries[i]; q.SampledAfter == "" && int64(q.DeadlineMs) >= fromDeadline.Milliseconds() {
				q.MaxAgeMs = int(age.Milliseconds())
			}
		}
		return queries, err
	}
	return &aged
}
