package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// A stream carries queries to one server on POST /v1/stream. After one request ends, the next query opens another.
type stream struct {
	site   *site
	server int
	tags   atomic.Uint64

	mutex sync.Mutex
	open  *streamRequest
}

type streamRequest struct {
	life    context.Context // its cause is why the request ended
	lines   *io.PipeWriter
	waiting sync.Map // tag to chan streamLine
}

type streamLine struct {
	status int
	body   []byte
}

// call is like site.call. sent is the time since any fixed moment in the past.
func (s *stream) call(body []byte, sent, patience time.Duration) (int, []byte, error) {
	r, tag, replied := s.request(), strconv.FormatUint(s.tags.Add(1), 10), make(chan streamLine, 1)
	r.waiting.Store(tag, replied)
	defer r.waiting.Delete(tag)
	// The write blocks while the server reads nothing, and fails only when the request ends.
	go func() { _, _ = fmt.Fprintf(r.lines, "%s %d %s\n", tag, sent.Microseconds(), body) }()
	select {
	case line := <-replied:
		return line.status, line.body, nil
	case <-r.life.Done():
		return 0, nil, context.Cause(r.life)
	case <-time.After(patience):
		return 0, nil, errors.New("the stream gave no line for this query")
	}
}

func (s *stream) request() *streamRequest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.open == nil || s.open.life.Err() != nil {
		life, end := context.WithCancelCause(context.Background())
		body, lines := io.Pipe()
		r := &streamRequest{life: life, lines: lines}
		s.open = r
		go func() {
			response, err := s.site.send(life, s.server, http.MethodPost, "/v1/stream", body)
			if err == nil {
				err = errors.Join(r.deliver(response.Body), lines.Close(), response.Body.Close())
			}
			end(err)
		}()
	}
	return s.open
}

// deliver hands each line to the query with its tag, until the response ends.
func (r *streamRequest) deliver(response io.Reader) error {
	for lines := bufio.NewReader(response); ; {
		text, err := lines.ReadBytes('\n')
		if err != nil {
			return fmt.Errorf("the stream ended with %.200q: %w", text, err)
		}
		fields := bytes.SplitN(bytes.TrimSpace(text), []byte(" "), 3)
		if len(fields) != 3 {
			return fmt.Errorf("the stream gave %.200q", text)
		}
		if replied, ok := r.waiting.LoadAndDelete(string(fields[0])); ok {
			replied.(chan streamLine) <- streamLine{int(numberOr(string(fields[1]), 0)), fields[2]}
		}
	}
}
