package shortcut

import (
	"bytes"
	"cmp"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// A body of up to oneWrite bytes leaves with its head.
const oneWrite = 16 << 10

// response is the http.ResponseWriter of each of a connection's requests in turn.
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

// SetReadDeadline has nothing to do, since the body has been read.
func (w *response) SetReadDeadline(time.Time) error    { return nil }
func (w *response) SetWriteDeadline(t time.Time) error { return w.conn.SetWriteDeadline(t) }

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
	_ = w.conn.SetWriteDeadline(time.Time{}) // The next read reports a closed connection.
	clear(w.header)
	w.status, w.gathered, w.sent = 0, nil, false
	return !w.last
}

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func (w *response) send(body []byte) (err error) {
	if w.stopping.Load() {
		w.header.Set("Connection", "close")
	}
	out, status := buffers.Get().(*bytes.Buffer), cmp.Or(w.status, http.StatusOK)
	defer buffers.Put(out)
	out.Reset()
	line := strconv.AppendInt(append(out.AvailableBuffer(), "HTTP/1.1 "...), int64(status), 10)
	line = append(append(append(line, ' '), http.StatusText(status)...), "\r\nDate: "...)
	out.Write(append(time.Now().UTC().AppendFormat(line, http.TimeFormat), "\r\n"...))
	_ = w.header.Write(out) // A buffer takes all.
	if out.WriteString("\r\n"); len(body) <= oneWrite {
		out.Write(body)
		body = nil
	}
	if _, err = w.conn.Write(out.Bytes()); err == nil && body != nil {
		_, err = w.conn.Write(body)
	}
	w.sent, w.last = true, err != nil || w.header.Get("Connection") == "close"
	return err
}
