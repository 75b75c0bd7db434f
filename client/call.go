package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync/atomic"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
)

const (
	maxErrorBytes = 64 << 10
	// stallTimeout ends a call whose response has stopped partway.
	stallTimeout = 30 * time.Second
)

var errUnknownOutcome = errors.New("the outcome is unknown: the change may or may not have been made, so look before trying again")

// Call makes any other request of the HTTP API and returns the body of a successful response.
// A server's own complaint comes back as an *api.Error. The next server is tried only when that is safe:
// after any failure of a GET, and otherwise when the connection was not made or the server said 503.
func (c *Client) Call(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	var failures []error
	for server, err := range c.asTheyAnswer(ctx) {
		if err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", server, err))
			continue
		}
		data, err := c.callWhileAlive(ctx, server, method, path, body)
		if err == nil || isMistake(err) {
			return data, err
		}
		failures = append(failures, fmt.Errorf("%s: %w", server, err))
		if ctx.Err() != nil || (method != http.MethodGet && !hadNoEffect(err)) {
			break
		}
	}
	return nil, errors.Join(failures...)
}

// asTheyAnswer checks the health of all servers at once, and yields each as it responds or fails.
// A paused server still takes connections, and a change that was sent to it could not be tried elsewhere.
func (c *Client) asTheyAnswer(ctx context.Context) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		if len(c.single.servers) == 1 {
			yield(c.single.servers[0].url, nil) // There is nothing to choose.
			return
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		type check struct {
			server string
			err    error
		}
		checks := make(chan check, len(c.single.servers))
		for _, s := range c.single.servers {
			go func() { checks <- check{s.url, c.checkHealth(ctx, s.url)} }()
		}
		for range c.single.servers {
			if done := <-checks; !yield(done.server, done.err) {
				return
			}
		}
	}
}

func (c *Client) checkHealth(ctx context.Context, server string) error {
	if err := c.lookUp(ctx, server); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, pingAfter+connectTimeout, errLost)
	defer cancel()
	return c.calls.responds(ctx, server+"/healthz")
}

// lookUp comes before a server is timed, so that a slow name server is not held against it. The dialer keeps a slow answer.
func (c *Client) lookUp(ctx context.Context, server string) error {
	u, err := url.Parse(server)
	if err == nil {
		_, err = c.site.dialer.LookUp(ctx, c.site.tunnels.firstHop(u))
	}
	if err != nil {
		return &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	return nil
}

// CallServer is Call on one server, given by its index in Servers.
func (c *Client) CallServer(ctx context.Context, index int, method, path string, body []byte) ([]byte, error) {
	return c.callWhileAlive(ctx, c.single.servers[index].url, method, path, body)
}

// callWhileAlive waits for a response for as long as the server passes health checks, since a change can take minutes.
// It reads the body for as long as that keeps coming. On a slow link a health check or a ping would queue behind it.
func (c *Client) callWhileAlive(ctx context.Context, server, method, path string, body []byte) (_ []byte, err error) {
	if err := c.lookUp(ctx, server); err != nil {
		return nil, err
	}
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	waiting, responded := context.WithCancel(ctx)
	go func() {
		for clock.Sleep(waiting, pingAfter) {
			silence := time.AfterFunc(connectTimeout, func() { end(errLost) })
			_, _ = c.calls.call(waiting, server+"/healthz", http.MethodGet, nil) // A failure shows in the call itself.
			silence.Stop()
		}
	}()
	var connected atomic.Bool
	defer func() {
		if err != nil && method != http.MethodGet && connected.Load() && !saysOutcome(err) {
			err = fmt.Errorf("%w; %w", err, errUnknownOutcome)
		}
	}()
	traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }})
	response, err := c.streams.send(traced, server+path, method, bytes.NewReader(body))
	responded()
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	stall := time.AfterFunc(stallTimeout, func() { end(errLost) })
	defer stall.Stop()
	return io.ReadAll(notingReader{response.Body, func([]byte) { stall.Reset(stallTimeout) }})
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

// responds takes a response of any status, since a proxy may not pass that path on.
func (c caller) responds(ctx context.Context, url string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	_, _ = io.CopyN(io.Discard, response.Body, maxErrorBytes) // So that the connection is kept.
	return response.Body.Close()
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

// wantsTLS is how net/http answers a plain request on a port that has TLS.
const wantsTLS = "Client sent an HTTP request to an HTTPS server"

// giveAuthority is the advice for a client that has no certificate authority, and needs one.
const giveAuthority = "give the site's ca.pem as CAFile (--ca or BRACKET_CA)"

var errNeedsTLS = errors.New("this server needs HTTPS: " + giveAuthority)

func errorOf(status int, body []byte) error {
	if status == http.StatusBadRequest && bytes.HasPrefix(body, []byte(wantsTLS)) {
		return errNeedsTLS
	}
	failure := &serverError{status: status}
	if json.Unmarshal(body, &failure.cause) != nil || failure.cause.Code == "" {
		return foreignError(status)
	}
	if status < http.StatusInternalServerError {
		failure.cause.Status = status
		return &failure.cause
	}
	return failure
}

// foreignError is the status of a response that a proxy or another program made.
type foreignError int

func (status foreignError) Error() string {
	return fmt.Sprintf("the response %d %s is not Bracket's: check the address, and any proxy on the way", int(status), http.StatusText(int(status)))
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

// saysOutcome is true of a server's own error, and of a proxy's refusal to pass a request on.
func saysOutcome(err error) bool {
	_, own := errors.AsType[*serverError](err)
	status, foreign := errors.AsType[foreignError](err)
	return own || isMistake(err) || foreign && status < http.StatusInternalServerError
}

func hadNoEffect(err error) bool {
	failure, ok := errors.AsType[*net.OpError](err)
	return ok && failure.Op == "dial" || isUnready(err) || errors.Is(err, errNeedsTLS)
}

func isUnready(err error) bool {
	failure, ok := errors.AsType[*serverError](err)
	return ok && failure.status == http.StatusServiceUnavailable
}
