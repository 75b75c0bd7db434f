package client

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"time"

	"halden.example/bracket/api"
)

// Clock gives bounds on what the wall clock of one server read at some moment of this call. The index is that in Servers.
// They are a second apart for an earlier release, or if a proxy replies in its place.
func (c *Client) Clock(ctx context.Context, index int) (earliest, latest time.Time, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.single.servers[index].url+"/healthz", nil)
	if err != nil {
		return earliest, latest, err
	}
	response, err := c.calls.transport.RoundTrip(request)
	if err != nil {
		return earliest, latest, err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxErrorBytes) // So that the connection is kept.
	if micros, err := strconv.ParseInt(response.Header.Get(api.ClockHeader), 10, 64); err == nil {
		return time.UnixMicro(micros), time.UnixMicro(micros + 1), nil
	}
	earliest, err = http.ParseTime(response.Header.Get("Date"))
	return earliest, earliest.Add(time.Second), err
}
