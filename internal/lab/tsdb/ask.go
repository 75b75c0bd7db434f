package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/lab/workload"
)

var errNoValue = errors.New("the reply has no value")

// value asks an instant query. A workload's queries are PromQL as they stand.
func (d *database) value(ctx context.Context, query string) (float64, error) {
	// Without a time, VictoriaMetrics would round the present down to a second.
	form := url.Values{"query": {query}, "time": {fmt.Sprintf("%.3f", float64(time.Now().UnixMilli())/1000)}}
	body, err := d.post(ctx, "/api/v1/query", http.Header{"Content-Type": {"application/x-www-form-urlencoded"}}, []byte(form.Encode()))
	if err != nil {
		return 0, err
	}
	var reply struct {
		Data struct {
			Result []struct{ Value [2]json.Number }
		}
	}
	if err := json.Unmarshal(body, &reply); err != nil {
		return 0, err
	}
	switch results := reply.Data.Result; len(results) {
	case 0:
		return 0, errNoValue
	case 1:
		return results[0].Value[1].Float64()
	default:
		return 0, fmt.Errorf("the reply has %d values, and groups are not compared", len(results))
	}
}

// answerAround takes a value as the middle of an answer that is about as wide as the accuracy allows.
func answerAround(value float64, accuracy api.Accuracy, sensors int) *api.Reply {
	half := accuracy.Allows(value, value) / 2
	// A percentage is of the end nearest to zero. A little under half leaves room for rounding.
	reach := 0.4999 * accuracy.Allows(value-half, value+half)
	return &api.Reply{Status: api.Answer, Low: value - reach, High: value + reach, Sensors: sensors}
}

// askAll sends each query at its time.
func (d *database) askAll(ctx context.Context, queries []workload.Query, size func(query string) int) []check.Record {
	records := make([]check.Record, len(queries))
	var calls sync.WaitGroup
	for i, q := range queries {
		sensors := size(q.Query)
		d.sleepUntil(ctx, q.At)
		calls.Go(func() {
			r := &records[i]
			r.Request, r.Sent = q.Request, d.now()
			value, err := d.value(ctx, q.Query)
			r.Received = d.now()
			if err != nil && (!errors.Is(err, errNoValue) || !strings.HasPrefix(q.Query, "count(")) { // PromQL has no count of zero.
				r.Failure = err.Error()
				return
			}
			r.Reply = answerAround(value, q.Accuracy, sensors)
		})
	}
	calls.Wait()
	return records
}

// ages finds, a few times a second, how old the newest sample that a query can see is when the query is sent.
func (d *database) ages(ctx context.Context, end time.Duration) (ages []time.Duration) {
	const every = 230 * time.Millisecond // out of step with the database's own timers
	for sent := d.now(); sent < end && ctx.Err() == nil; sent = d.now() {
		if seconds, err := d.value(ctx, clockSeries); err == nil {
			ages = append(ages, sent-time.Duration(seconds*float64(time.Second)))
		}
		d.sleepUntil(ctx, sent+every)
	}
	return ages
}
