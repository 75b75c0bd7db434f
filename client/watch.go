package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"halden.example/bracket/api"
)

const (
	// streamPatience is a little over two of the heartbeats that a server sends every 250 ms.
	streamPatience = 600 * time.Millisecond
	reconnectPause = 100 * time.Millisecond
)

var errNoQuorum = errors.New("the server has no quorum")

// Watch repeats a question and yields each result as Query would return it. A *RefusalError does not end
// the sequence; any other error is its last item. When the server is lost, a no_server refusal comes at once,
// and the watch moves to another server. A slow loop skips results and is never handed an old one.
func (c *Client) Watch(ctx context.Context, request api.Request, every time.Duration) iter.Seq2[*api.Reply, error] {
	return func(yield func(*api.Reply, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		w := &watcher{client: c, path: watchPath(request, every), latest: make(chan update, 1)}
		go w.run(ctx)
		for {
			select {
			case <-ctx.Done():
				return
			case u := <-w.latest:
				if !yield(u.answer, u.err) || isMistake(u.err) {
					return
				}
			}
		}
	}
}

func watchPath(request api.Request, every time.Duration) string {
	values := url.Values{
		"query":               {request.Query},
		"deadline_ms":         {strconv.Itoa(request.DeadlineMs)},
		"every_ms":            {strconv.FormatInt(every.Milliseconds(), 10)},
		"explain":             {strconv.FormatBool(request.Explain)},
		"list":                {strconv.FormatBool(request.List)},
		"skip_out_of_service": {strconv.FormatBool(request.SkipOutOfService)},
	}
	if request.Accuracy.Given {
		values.Set("accuracy", request.Accuracy.String())
	}
	if request.SampledAfter != "" {
		values.Set("sampled_after", request.SampledAfter)
	}
	return "/v1/watch?" + values.Encode()
}

type update struct {
	answer *api.Reply
	err    error
}

type watcher struct {
	client *Client
	path   string
	latest chan update
	// showing is whether the last update was a server's reply, which losing that server makes old.
	showing bool
}

func (w *watcher) run(ctx context.Context) {
	servers := w.client.brief.healthiestFirst()
	for i := 0; ctx.Err() == nil; i++ {
		s := servers[i%len(servers)]
		err := w.follow(ctx, s)
		if ctx.Err() != nil {
			return
		}
		if isMistake(err) {
			w.publish(nil, err)
			return
		}
		if !errors.Is(err, errNoQuorum) && (w.showing || i == len(servers)-1) {
			w.showing = false
			w.publish(nil, &RefusalError{Reply: api.NoServerReply(), Cause: fmt.Errorf("%s: %w", s.url, err)})
		}
		if (i+1)%len(servers) == 0 {
			time.Sleep(reconnectPause)
		}
	}
}

// publish replaces any update that has not been taken.
func (w *watcher) publish(answer *api.Reply, err error) {
	select {
	case <-w.latest:
	default:
	}
	w.latest <- update{answer, err}
}

// follow publishes one server's replies, and returns why it stopped.
func (w *watcher) follow(ctx context.Context, s *server) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(streamPatience, func() { cancel(errSilent) })
	defer silence.Stop()
	response, err := w.client.calls.send(ctx, s.url+w.path, http.MethodGet, nil)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer response.Body.Close()
	lines := bufio.NewScanner(notingReader{response.Body, func() { silence.Reset(streamPatience) }})
	lines.Buffer(nil, maxReplyBytes)
	var event string
	for lines.Scan() {
		field, value, _ := bytes.Cut(lines.Bytes(), []byte(":"))
		switch string(field) {
		case "event":
			event = string(bytes.TrimSpace(value))
		case "data":
			silence.Stop() // decoding a large reply is not the server's silence
			if err := w.handle(event, value); err != nil {
				return err
			}
			silence.Reset(streamPatience)
		}
	}
	return cmp.Or(context.Cause(ctx), lines.Err(), errEnded)
}

func (w *watcher) handle(event string, data []byte) error {
	switch event {
	case "reply":
		reply, err := decodeReply(data)
		if err != nil {
			return err
		}
		w.showing = true
		w.publish(onlyAnswer(reply))
		if reply.Reason == api.NoQuorum {
			return errNoQuorum
		}
	case "error":
		var failure api.Error
		if err := json.Unmarshal(data, &failure); err != nil {
			return err
		}
		if failure.Code == "draining" || failure.Code == "unavailable" {
			return errors.New(failure.Message)
		}
		return &failure
	}
	return nil
}
