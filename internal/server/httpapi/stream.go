package httpapi

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/mailbox"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/tagged"
)

const (
	// IdleTimeout closes a connection or a stream that has had no request for this long.
	IdleTimeout = 5 * time.Minute
	// maxResolving bounds the unknown questions of one stream whose sensors are being looked up.
	maxResolving = 256
	// writeEvery bounds how many responses wait for one write, and so how long the first of them waits.
	writeEvery = 256
	// keptBytes is the largest buffer that is kept between writes.
	keptBytes = 128 << 10
	// maxUnwritten keeps a client that reads slowly from holding the capacity that others need.
	maxUnwritten = capacity / 8
)

// stream is one POST /v1/stream. One goroutine begins each line's query and another writes the responses,
// so that queries share their system calls and wake-ups.
type stream struct {
	*Handler
	w       http.ResponseWriter
	control *http.ResponseController
	// owed counts the lines not yet answered, and unwritten is the weight of the responses that are ready.
	owed, unwritten atomic.Int64
	written         chan struct{}
	responses       *mailbox.Box[*response]
	resolving       errgroup.Group
}

// response is to a query if it has a question. Otherwise it is an error, or with none says that the server is ready.
type response struct {
	inquiry
	tag uint64
	err error
}

func (h *Handler) stream(w http.ResponseWriter, r *http.Request) {
	s := &stream{
		Handler: h, w: w, control: http.NewResponseController(w),
		written: make(chan struct{}, 1), responses: mailbox.New[*response](),
	}
	s.resolving.SetLimit(maxResolving)
	// Without these, HTTP/1.1 would wait for the end of the request before it sent anything, even an error.
	_ = s.control.EnableFullDuplex() // It fails only for a writer that is not net/http's.
	if r.ProtoMajor == 1 {
		w.Header().Set("Connection", "close")
	}
	if _, err := h.authorize(r, registry.Reader); err != nil {
		writeError(w, err)
		return
	}
	describeContent(w, "text/plain; charset=utf-8")
	read := make(chan struct{})
	var writing sync.WaitGroup
	writing.Go(func() { s.write(read) })
	if err := s.read(r); err != nil {
		s.owe(tagged.Unasked, mistake("bad_line", "%v", err))
	}
	close(read)
	writing.Wait()
}

// read returns an error if the client broke the format.
func (s *stream) read(r *http.Request) error {
	lines := bufio.NewScanner(patientReader{r.Body, s.control})
	lines.Buffer(make([]byte, 16<<10), maxBodyBytes+tagged.MaxFraming)
	var delays transit
	for warned := false; r.Context().Err() == nil && lines.Scan(); {
		for s.unwritten.Load() > maxUnwritten {
			<-s.written
		}
		if len(lines.Bytes()) == 0 {
			continue
		}
		line, err := tagged.Parse(lines.Bytes())
		if err != nil {
			return err
		}
		if line.Tag == tagged.Unasked {
			return errors.New("tags count from 1")
		}
		if !warned && s.draining.Load() {
			warned = true
			s.owe(tagged.Unasked, errDraining)
		}
		arrived := time.Now().Add(-delays.delay(line.Number, clock.Now()))
		if len(line.Body) == 0 {
			s.owe(line.Tag, s.unready())
		} else if err := s.take(r, line, arrived); err != nil {
			s.owe(line.Tag, err)
		}
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return fmt.Errorf("a line's request is larger than %d bytes", maxBodyBytes)
	}
	return nil
}

// take checks the token anew for each query, since it may have been changed or revoked.
func (s *stream) take(r *http.Request, line tagged.Line, arrived time.Time) error {
	who, err := s.authorize(r, registry.Reader)
	if err != nil {
		return err
	}
	request := new(api.Request)
	if err := decodeJSON(line.Body, request); err != nil {
		return err
	}
	s.owed.Add(1)
	p := &response{tag: line.Tag}
	p.inquiry = inquiry{who: who, arrived: arrived, settled: func() { s.ready(p) }}
	begin := func() error {
		if err := s.begin(&p.inquiry, request); err != nil {
			p.err = err
			s.ready(p)
		}
		return nil
	}
	// A new selector can take milliseconds, which the lines behind it must not wait for.
	if s.Engine.Catalog().Remembers(request.Query, request.SkipOutOfService) {
		return begin()
	}
	s.resolving.Go(begin)
	return nil
}

func (s *stream) owe(tag uint64, err error) {
	s.owed.Add(1)
	s.ready(&response{tag: tag, err: err})
}

func (s *stream) ready(p *response) {
	s.unwritten.Add(max(1, p.weight))
	s.responses.Put(p)
}

// write returns once reading has ended and nothing is owed.
func (s *stream) write(read <-chan struct{}) {
	var out []byte
	for read != nil || s.owed.Load() > 0 {
		select {
		case <-read:
			read = nil
		case <-s.responses.Ready():
		}
		for batch := range slices.Chunk(s.responses.Take(), writeEvery) {
			out = out[:0]
			for _, p := range batch {
				out = s.lineOf(p).Append(out)
			}
			s.send(out)
			for _, p := range batch {
				if p.question != nil {
					s.finish(&p.inquiry)
				}
				s.owed.Add(-1)
				s.unwritten.Add(-max(1, p.weight))
			}
			select {
			case s.written <- struct{}{}:
			default:
			}
		}
		if cap(out) > keptBytes {
			out = nil
		}
	}
}

func (s *stream) lineOf(p *response) tagged.Line {
	body, err := []byte("{}"), p.err
	if p.question != nil {
		body, err = s.encode(&p.inquiry)
	} else if s.Engine.Leader() == s.Self {
		body = []byte(`{"leading":true}`)
	}
	if err != nil {
		failure := outcomeOf(nil, err)
		return tagged.Line{Tag: p.tag, Number: int64(failure.Status), Body: bytes.TrimSpace(failure.Body)}
	}
	return tagged.Line{Tag: p.tag, Number: http.StatusOK, Body: body}
}

// send leaves failures to net/http, which then ends the request's context.
func (s *stream) send(lines []byte) {
	_ = s.control.SetWriteDeadline(time.Now().Add(stuckReaderTimeout))
	_, _ = s.w.Write(lines)
	_ = s.control.Flush()
	_ = s.control.SetWriteDeadline(time.Time{})
}

// patientReader gives each read the idle timeout.
type patientReader struct {
	body    io.Reader
	control *http.ResponseController
}

func (r patientReader) Read(p []byte) (int, error) {
	_ = r.control.SetReadDeadline(time.Now().Add(IdleTimeout)) // Read reports a closed connection.
	return r.body.Read(p)
}
