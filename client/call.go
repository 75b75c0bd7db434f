package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"

	"halden.example/bracket/api"
)

const maxErrorBytes = 64 << 10

// Call makes any other request of the HTTP API and returns the body of a successful response.
// A server's own complaint comes back as an *api.Error. The next server is tried only when that is safe:
// after any failure of a GET, and otherwise when the connection was not made or the server said 503.
func (c *Client) Call(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	var failures []error
	for _, s := range c.healthiestFirst() {
		data, err := c.call(ctx, s, method, path, body)
		if err == nil || isMistake(err) {
			return data, err
		}
		failures = append(failures, fmt.Errorf("%s: %w", s.url, err))
		if ctx.Err() != nil || (method != http.MethodGet && !hadNoEffect(err)) {
			break
		}
	}
	return nil, errors.Join(failures...)
}

// CallServer is Call on one server, given by its index in Servers.
func (c *Client) CallServer(ctx context.Context, index int, method, path string, body []byte) ([]byte, error) {
	return c.call(ctx, c.servers[index], method, path, body)
}

func (c *Client) call(ctx context.Context, s *server, method, path string, body []byte) ([]byte, error) {
	response, err := c.send(ctx, s, method, path, body)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

func (c *Client) healthiestFirst() []*server {
	first := c.nextTurn()
	servers := slices.Concat(c.servers[first:], c.servers[:first])
	slices.SortStableFunc(servers, func(a, b *server) int { return cmp.Compare(a.health(), b.health()) })
	return servers
}

// send returns a response only if it is a success.
func (c *Client) send(ctx context.Context, s *server, method, path string, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, s.url+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = c.header
	response, err := c.transport.RoundTrip(request)
	if err != nil || response.StatusCode < http.StatusMultipleChoices {
		return response, err
	}
	defer response.Body.Close()
	failure := &serverError{status: response.StatusCode}
	if json.NewDecoder(io.LimitReader(response.Body, maxErrorBytes)).Decode(&failure.cause) != nil || failure.cause.Code == "" {
		return nil, fmt.Errorf("unexpected response %q", response.Status)
	}
	if response.StatusCode < http.StatusInternalServerError {
		return nil, &failure.cause
	}
	return nil, failure
}

// serverError is a 5xx response: another server may do better.
type serverError struct {
	status int
	cause  api.Error
}

func (e *serverError) Error() string { return e.cause.Message }

// isMistake reports whether every server would give the same error.
func isMistake(err error) bool {
	_, ok := errors.AsType[*api.Error](err)
	return ok
}

func hadNoEffect(err error) bool {
	if failure, ok := errors.AsType[*serverError](err); ok {
		return failure.status == http.StatusServiceUnavailable
	}
	failure, ok := errors.AsType[*net.OpError](err)
	return ok && failure.Op == "dial"
}
