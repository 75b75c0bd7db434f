package span

import "halden.example/bracket/internal/engine/waiting"

// dropRefuted forgets a query's earlier refusal if that may rest on a limit or a rate which has since turned out false.
func (r *round) dropRefuted(q *Query) {
	for i := range r.shares {
		if report := r.shares[i].report; report != nil && report.Refuted != q.refuted[i] {
			if q.refuted == nil {
				q.refuted = map[int]uint64{}
			}
			q.refuted[i], q.earlier = report.Refuted, waiting.Kept{}
			q.fallbacks.Hurry()
		}
	}
}
