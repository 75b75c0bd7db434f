package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
)

var errOld = errors.New("the reply was read after its deadline, and is no longer current")

// Watch repeats a question and yields each result as Query would return it. A *RefusalError does not end
// the sequence; any other error is its last item. No result is older than the deadline when it is yielded.
//
// Each round is asked only once the loop is ready for it. Replies that a server pushed could wait
// in a socket or a proxy for any time, and nothing in them would show it.
func (c *Client) Watch(ctx context.Context, request api.Request, every time.Duration) iter.Seq2[*api.Reply, error] {
	return func(yield func(*api.Reply, error) bool) {
		if ms := every.Milliseconds(); ms < api.MinEveryMs || ms > api.MaxEveryMs {
			yield(nil, &api.Error{Code: "bad_parameter", Message: fmt.Sprintf(
				"the time between replies must be from %d to %d ms, not %d", api.MinEveryMs, api.MaxEveryMs, ms)})
			return
		}
		request.AgeMs = 0 // Each round is a new query, and must not speak of an instant before it was asked.
		taken := false
		for due := c.now(); clock.Sleep(ctx, due.Sub(c.now())); {
			due = c.now().Add(every)
			answer, err := c.round(ctx, request)
			// A selector that was found in time before has met a server that is cold or busy.
			if mistake, ok := errors.AsType[*api.Error](err); ok && taken && mistake.Code == "selector_too_slow" {
				err = unanswered(request, errors.New(mistake.Message))
			}
			refusal, refused := errors.AsType[*RefusalError](err)
			taken = taken || !refused || refusal.Cause == nil
			if ended(ctx) || !yield(answer, err) || isMistake(err) {
				return
			}
		}
	}
}

// ended also holds just before ctx's deadline, when Query has given up for it.
func ended(ctx context.Context) bool {
	deadline, ok := ctx.Deadline()
	return ctx.Err() != nil || ok && time.Until(deadline) < longestMargin
}

func (c *Client) round(ctx context.Context, request api.Request) (*api.Reply, error) {
	asked := c.now()
	reply, cause, err := c.single.ask(ctx, c.signed(request), nil)
	if err != nil {
		return nil, err
	}
	if cause == nil && c.now().Sub(asked) > time.Duration(request.DeadlineMs)*time.Millisecond {
		return nil, unanswered(request, errOld)
	}
	reply.Query = request.Query
	return onlyAnswer(reply, cause)
}

func unanswered(request api.Request, cause error) error {
	reply := api.NoServerReply()
	reply.Query = request.Query
	return &RefusalError{Reply: reply, Cause: cause}
}
