package workload

import (
	"encoding/json"
	"errors"
	"time"
	"unique"

	"halden.example/bracket/api"
)

// Query is a request, and when it is sent.
type Query struct {
	At time.Duration
	api.Request
}

// End returns when the last deadline passes.
func End(queries []Query) time.Duration {
	var end time.Duration
	for i := range queries {
		end = max(end, queries[i].At+time.Duration(queries[i].DeadlineMs)*time.Millisecond)
	}
	return end
}

type queryLine struct {
	AtMs float64 `json:"at_ms"`
	api.Request
}

func parseQuery(line []byte) (Query, error) {
	var q queryLine
	if err := json.Unmarshal(line, &q); err != nil {
		return Query{}, err
	}
	if q.Query == "" || q.AtMs < 0 {
		return Query{}, errors.New(`a query needs "query", and an "at_ms" of zero or more`)
	}
	// Millions of lines share a few thousand texts.
	q.Query, q.Client = unique.Make(q.Query).Value(), unique.Make(q.Client).Value()
	return Query{At: fromMs(q.AtMs), Request: q.Request}, nil
}

func (q Query) line() any { return queryLine{AtMs: toMs(q.At), Request: q.Request} }

func fromMs(ms float64) time.Duration { return time.Duration(ms * float64(time.Millisecond)) }

func toMs(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }
