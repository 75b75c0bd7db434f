package query

import (
	"cmp"
	"math"
	"regexp"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/base/contain"
)

var sampledAfter = regexp.MustCompile(`^(now|[0-9a-z]{1,13}-[0-9a-z]{1,13}-[0-9a-z]{1,20})$`)

// Check resolves a request's query and vets its other fields. Mistakes are *api.Error.
func (c *Catalog) Check(r *api.Request) (*Question, error) { return c.CheckPausing(r, neverPause) }

// CheckPausing is Check for a caller that has a deadline to keep, or others to share its time with.
func (c *Catalog) CheckPausing(r *api.Request, pause Pause) (*Question, error) {
	q, err := c.resolve(r.Query, r.SkipOutOfService, pause)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(checkFields(r, q), c.checkShow(r, q)); err != nil {
		return nil, err
	}
	return q, nil
}

// Unresolved is Check for a request whose sensors there is no time to find. Its question has none, and can only be refused.
func (c *Catalog) Unresolved(r *api.Request) (_ *Question, err error) {
	defer contain.Panic("resolving the query", &err)
	st, err := parse(r.Query)
	if err != nil {
		return nil, err
	}
	_, unit, err := c.bindAll(st, r.SkipOutOfService)
	if err != nil {
		return nil, err
	}
	q := &Question{Aggregate: st.operands[0].aggregate, Decision: st.decision.constant(), Unit: unit, InventoryVersion: c.Version}
	return q, cmp.Or(checkFields(r, q), c.checkShow(r, q))
}

// Resolved reports whether its sensors have been found.
func (q *Question) Resolved() bool { return q.Sets != nil }

// Unbounded is the refusal that claims nothing about its sensors.
func (q *Question) Unbounded(reason api.Reason) *api.Reply {
	r := api.Reply{Reason: reason, Unit: q.Unit, InventoryVersion: q.InventoryVersion}
	if q.Decision != nil {
		r.Verdict = api.Unknown
	}
	return r.WithoutBounds()
}

func checkFields(r *api.Request, q *Question) error {
	switch {
	case q.Decision != nil && r.Accuracy.Given:
		return mistake(CodeBadAccuracy, "a decision takes no accuracy: it is narrowed until its verdict is certain")
	case q.Decision == nil && !r.Accuracy.Given:
		return mistake(CodeBadAccuracy, `accuracy is required: the greatest width allowed, such as 25 or "2%%"`)
	case !(r.Accuracy.Value >= 0) || math.IsInf(r.Accuracy.Value, 1):
		return mistake(CodeBadAccuracy, "accuracy must be a finite number, zero or more, not %v", r.Accuracy)
	case r.List && (q.Aggregate == Sum || q.Aggregate == Avg || q.Aggregate == Quantile || q.Aggregate == Spread):
		return mistake(CodeBadList, "list applies to count, min, max, topk and bottomk, not to %s; use explain to see each sensor", q.Aggregate)
	case len(r.Client) > api.MaxClientBytes:
		return mistake(CodeBadClient, "client must be a name of at most %d bytes, not %d", api.MaxClientBytes, len(r.Client))
	case r.SampledAfter != "" && !sampledAfter.MatchString(r.SampledAfter):
		return mistake(CodeBadSampledAfter, `sampled_after must be "now" or the id of an earlier reply, not %.60q`, r.SampledAfter)
	case r.MaxAgeMs < 0 || r.MaxAgeMs > api.MostAgeMs:
		return mistake(CodeBadMaxAge, "max_age_ms must be from 0 to %d, not %d", api.MostAgeMs, r.MaxAgeMs)
	case r.MaxAgeMs > 0 && r.SampledAfter != "":
		return mistake(CodeBadMaxAge, "max_age_ms allows old samples, and sampled_after forbids them: give only one")
	}
	return CheckTimes(r)
}

// CheckTimes vets a request's deadline, and how much of it has gone.
func CheckTimes(r *api.Request) error {
	switch {
	case r.DeadlineMs == 0:
		return mistake(CodeBadDeadline, "deadline_ms is required: the time allowed for a reply, from %d to %d", api.MinDeadlineMs, api.MaxDeadlineMs)
	case r.DeadlineMs < api.MinDeadlineMs || r.DeadlineMs > api.MaxDeadlineMs:
		return mistake(CodeBadDeadline, "deadline_ms must be from %d to %d, not %d", api.MinDeadlineMs, api.MaxDeadlineMs, r.DeadlineMs)
	case r.SpentMs < 0 || r.SpentMs > r.DeadlineMs:
		return mistake(CodeBadDeadline, "spent_ms must be from 0 to deadline_ms, not %d", r.SpentMs)
	case r.AgeMs < 0 || r.AgeMs > r.SpentMs:
		return mistake(CodeBadDeadline, "age_ms must be from 0 to spent_ms, not %d", r.AgeMs)
	}
	return nil
}
