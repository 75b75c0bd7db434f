package main

import "slices"

// checkShape tests what needs no true values. It reports whether the reply is whole enough for the other tests.
func (a *audit) checkShape(e *exchange) bool {
	r, q := e.reply, e.question
	reasons := map[string][]string{"answer": {""}, "refusal": {"unreachable", "too_slow", "no_quorum", "overloaded"}}
	if !slices.Contains(reasons[r.Status], r.Reason) || !(r.Low <= r.High) || r.Version >= 1<<53 {
		a.convict(malformed, e, "bad status, reason, bounds or version")
		return false
	}
	if r.unbounded() {
		// There is nothing more to test. Unless a blackout excuses it, checkRefusals counts it as bad.
		if r.fromEvidence() || r.Version != 0 || r.Verdict != "" && r.Verdict != "unknown" || len(r.Groups)+len(r.Certain)+len(r.Possible)+len(r.Explain) > 0 {
			a.convict(malformed, e, "it is unbounded, and yet speaks of the sensors")
		}
		return false
	}
	if q.aggregate != "count" && q.weights == nil && r.Unit != q.members[0].cells["unit"] {
		a.convict(malformed, e, "not the sensors' unit")
	}
	if r.Sensors != len(q.members) || len(r.Groups) != len(q.groups) {
		a.convict(dropped, e, "the query has %d sensors and %d groups", len(q.members), len(q.groups))
		return false
	}
	if q.groups == nil {
		a.checkResult(e, q, &r.result)
		a.checkRanking(e, q, &r.result)
	}
	for i, group := range r.Groups {
		if part := q.groups[group.Value]; part == nil || group.Sensors != len(part.members) || i > 0 && r.Groups[i-1].Value >= group.Value {
			a.convict(dropped, e, "group %q is unknown, out of order or of the wrong size", group.Value)
			return false
		}
		if r.Status == "answer" && group.Status != "answer" || !r.span().covers(group.span(), 0) {
			a.convict(malformed, e, "the reply disagrees with its group %q", group.Value)
		}
		a.checkResult(e, q.groups[group.Value], &group)
		a.checkRanking(e, q.groups[group.Value], &group)
	}
	if r.Reason == "unreachable" && len(r.Blockers) == 0 {
		a.convict(malformed, e, "no blockers are named")
	}
	// In a min or a max, sensors that cannot hold the extreme need no tightening.
	if accuracy, absolute := e.Request.Accuracy.(float64); absolute && r.Reachable != nil && q.groups == nil &&
		(q.aggregate == "sum" || q.aggregate == "count") && r.Reachable.span().width() > accuracy+1e-6 {
		a.convict(loose, e, "the %d reachable sensors give %v", r.Reachable.Sensors, r.Reachable.span())
	}
	return a.checkExplanation(e)
}

func (a *audit) checkResult(e *exchange, q *question, r *result) {
	if allowed := e.Request.allowedWidth(r.span()); r.Status == "answer" && r.span().width() > allowed {
		a.convict(tooWide, e, "%v is wider than %v", r.span(), allowed)
	}
	decision := q.decision
	if part := r.Reachable; part != nil && part.Verdict != "" && (decision.operator == "" || part.Verdict != decision.verdict(part.span())) {
		a.convict(wrong, e, "%v does not give the reachable sensors the verdict %q", part.span(), part.Verdict)
	}
	if decision.operator == "" || r.Status == "refusal" && r.Verdict == "unknown" {
		return
	}
	if r.Status != "answer" || r.Verdict == "unknown" || r.Verdict != decision.verdict(r.span()) {
		a.convict(wrong, e, "%v does not give the %s %q", r.span(), r.Status, r.Verdict)
	}
}

func (a *audit) checkExplanation(e *exchange) bool {
	r := e.reply
	if len(r.Explain) == 0 {
		// A server that has stalled drops an explanation that would make its reply late, and says overloaded.
		stalled := r.Reason == "overloaded" && e.Received > (e.Sent+e.due())/2
		if e.Request.Explain && r.fromEvidence() && !stalled {
			a.convict(malformed, e, "the explanation is missing")
		}
		return true
	}
	named := map[string]bool{}
	for _, x := range r.Explain {
		named[x.Sensor] = true
	}
	if len(r.Explain) != r.Sensors || slices.ContainsFunc(e.question.members, func(s *sensor) bool { return !named[s.id] }) {
		a.convict(dropped, e, "the explanation names other sensors than the query matches")
		return false
	}
	return true
}
