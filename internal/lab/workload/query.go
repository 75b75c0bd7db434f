package workload

import (
	"encoding/json"
	"errors"
	"time"
	"unique"

	"halden.example/bracket/api"
)

// Query is a request, who sends it and when.
type Query struct {
	At     time.Duration
	Client string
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
	AtMs   float64 `json:"at_ms"`
	Client string  `json:"client"`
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
	q.Query = unique.Make(q.Query).Value()
	return Query{At: fromMs(q.AtMs), Client: unique.Make(q.Client).Value(), Request: q.Request}, nil
}

func (q Query) line() any { return queryLine{AtMs: toMs(q.At), Client: q.Client, Request: q.Request} }

func fromMs(ms float64) time.Duration { return time.Duration(ms * float64(time.Millisecond)) }

func toMs(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }
