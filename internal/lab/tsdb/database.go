package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"halden.example/bracket/internal/clock"
)

// patience is how long any request may take.
const patience = 6 * time.Second

var web = &http.Client{Timeout: patience, Transport: &http.Transport{MaxIdleConnsPerHost: 1000, DisableCompression: true}}

// database is the one under test. Times are counted from zero.
type database struct {
	url  string
	zero time.Time
}

func (d *database) now() time.Duration { return time.Since(d.zero) }

func (d *database) sleepUntil(ctx context.Context, at time.Duration) bool {
	return clock.Sleep(ctx, at-d.now())
}

func (d *database) post(ctx context.Context, path string, header http.Header, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, d.url+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = header
	response, err := web.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	said, err := io.ReadAll(response.Body)
	if response.StatusCode >= http.StatusMultipleChoices {
		return nil, fmt.Errorf("%s: %s: %.200s", path, response.Status, said)
	}
	return said, err
}
