package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/lab/workload"
)

// send asks each query at its time. It hangs up at the deadline, so that Prometheus wastes no work on a late reply.
func send(ctx context.Context, address string, queries []workload.Query, zero time.Time) []check.Record {
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1000, DisableCompression: true}}
	records := make([]check.Record, len(queries))
	var calls sync.WaitGroup
	for i, q := range queries {
		if ctx.Err() != nil {
			break
		}
		time.Sleep(time.Until(zero.Add(q.At)))
		calls.Go(func() {
			record := check.Record{Request: q.Request, Sent: time.Since(zero)}
			ctx, cancel := context.WithTimeout(ctx, time.Duration(q.DeadlineMs)*time.Millisecond)
			defer cancel()
			value, err := ask(ctx, client, address, q.Query)
			if record.Received = time.Since(zero); err != nil {
				record.Failure = err.Error()
			} else {
				// Prometheus gives one number, which is allowed all the width that the caller accepts.
				half := q.Accuracy.Allows(value, value) / 2
				record.Reply = &api.Reply{Status: api.Answer, Low: value - half, High: value + half}
			}
			records[i] = record
		})
	}
	calls.Wait()
	return records
}

// ask needs no translation, since a workload's queries are also PromQL.
func ask(ctx context.Context, client *http.Client, address, query string) (float64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/api/v1/query?query="+url.QueryEscape(query), nil)
	if err != nil {
		return 0, err
	}
	response, err := client.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	var reply struct {
		Error string `json:"error"`
		Data  struct {
			Result []struct {
				Value [2]any `json:"value"`
			} `json:"result"`
		} `json:"data"`
	}
	if err := json.NewDecoder(response.Body).Decode(&reply); err != nil {
		return 0, err
	}
	if reply.Error != "" {
		return 0, errors.New(reply.Error)
	}
	if len(reply.Data.Result) == 0 {
		return 0, nil // That is how PromQL gives a count of nothing.
	}
	return strconv.ParseFloat(fmt.Sprint(reply.Data.Result[0].Value[1]), 64)
}
