package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"

	"halden.example/bracket/api"
)

const maxErrorBytes = 64 << 10

// Call makes any other request of the HTTP API and returns the body of a successful response.
// A server's own complaint comes back as an *api.Error. The next server is tried only when that is safe:
// after any failure of a GET, and otherwise when the connection was not made or the server said 503.
func (c *Client) Call(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	var failures []error
	for _, s := range c.brief.healthiestFirst() {
		data, err := c.calls.call(ctx, s.url+path, method, body)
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
	return c.calls.call(ctx, c.brief.servers[index].url+path, method, body)
}

// caller makes HTTP requests with the client's token.
type caller struct {
	transport *http.Transport
	header    http.Header
}

func (c caller) call(ctx context.Context, url, method string, body []byte) ([]byte, error) {
	response, err := c.send(ctx, url, method, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

// send returns a response only if it is a success.
func (c caller) send(ctx context.Context, url, method string, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return nil, err
	}
	request.Header = c.header
	response, err := c.transport.RoundTrip(request)
	if err != nil || response.StatusCode < http.StatusMultipleChoices {
		return response, err
	}
	defer response.Body.Close()
	complaint, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes)) // A broken one is not JSON.
	return nil, errorOf(response.StatusCode, complaint)
}

func errorOf(status int, body []byte) error {
	failure := &serverError{status: status}
	if json.Unmarshal(body, &failure.cause) != nil || failure.cause.Code == "" {
		return fmt.Errorf("unexpected response: %d %s", status, http.StatusText(status))
	}
	if status < http.StatusInternalServerError {
		return &failure.cause
	}
	return failure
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
	failure, ok := errors.AsType[*net.OpError](err)
	return ok && failure.Op == "dial" || isUnready(err)
}

func isUnready(err error) bool {
	failure, ok := errors.AsType[*serverError](err)
	return ok && failure.status == http.StatusServiceUnavailable
}
