package shortcut

import (
	"bytes"
	"cmp"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// appendStart appends a response's first line and its date.
func appendStart(text []byte, status int) []byte {
	text = strconv.AppendInt(append(text, "HTTP/1.1 "...), int64(status), 10)
	text = append(append(append(text, ' '), http.StatusText(status)...), "\r\nDate: "...)
	return append(time.Now().UTC().AppendFormat(text, http.TimeFormat), "\r\n"...)
}

func appendHeader(text []byte, header http.Header) []byte {
	out := bytes.NewBuffer(text)
	_ = header.Write(out) // A buffer takes all.
	return out.Bytes()
}

// responder makes the usual responses of one loop.
type responder struct {
	header http.Header
	// buffer begins with so many bytes that they all share, which have the date at datedAt.
	buffer  []byte
	shared  int
	datedAt clock.Time
}

// text lasts until the next call.
func (r *responder) text(now clock.Time, body []byte, last bool) []byte {
	const redateEvery = 100 * time.Millisecond
	if r.shared == 0 || now.Sub(r.datedAt) > redateEvery {
		r.buffer = append(appendHeader(appendStart(r.buffer[:0], http.StatusOK), r.header), "Content-Length: "...)
		r.shared, r.datedAt = len(r.buffer), now
	}
	text := strconv.AppendInt(r.buffer[:r.shared], int64(len(body)), 10)
	if last {
		text = append(text, "\r\nConnection: close"...)
	}
	r.buffer = append(append(text, "\r\n\r\n"...), body...)
	return r.buffer
}

// A body of up to oneWrite bytes leaves with its head.
const oneWrite = 16 << 10

// response is the http.ResponseWriter of any other.
// It sends a body at once if that has the declared length, and otherwise gathers it until the handler returns.
type response struct {
	conn     net.Conn
	stopping *atomic.Bool

	header   http.Header
	status   int
	gathered []byte
	sent     bool
	// last says that the connection is to be closed.
	last bool
}

func (w *response) Header() http.Header    { return w.header }
func (w *response) WriteHeader(status int) { w.status = cmp.Or(w.status, status) }

func (w *response) Write(p []byte) (int, error) {
	if w.sent {
		return 0, http.ErrContentLength
	}
	if length, err := strconv.Atoi(w.header.Get("Content-Length")); err == nil && length == len(p) && w.gathered == nil {
		return len(p), w.send(p)
	}
	w.gathered = append(w.gathered, p...)
	return len(p), nil
}

// finish reports whether the connection can take another request.
func (w *response) finish() bool {
	if !w.sent {
		w.header.Set("Content-Length", strconv.Itoa(len(w.gathered)))
		_ = w.send(w.gathered) // It sets last.
	}
	return !w.last
}

func (w *response) send(body []byte) (err error) {
	if w.stopping.Load() {
		w.header.Set("Connection", "close")
	}
	text := append(appendHeader(appendStart(nil, cmp.Or(w.status, http.StatusOK)), w.header), "\r\n"...)
	if len(body) <= oneWrite {
		text, body = append(text, body...), nil
	}
	if _, err = w.conn.Write(text); err == nil && body != nil {
		_, err = w.conn.Write(body)
	}
	w.sent, w.last = true, err != nil || w.header.Get("Connection") == "close"
	return err
}
