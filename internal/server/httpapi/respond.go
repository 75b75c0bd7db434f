package httpapi

import (
	"net/http"
	"strconv"
	"time"

	"halden.example/bracket/internal/server/rpc"
)

const (
	jsonType = "application/json"
	// writeTimeout frees what a response holds when its client has stopped reading.
	writeTimeout = 30 * time.Second
	// stuckReaderTimeout drops a watch or a stream whose reader has let the sockets fill. Until then a paused reader cannot be seen.
	stuckReaderTimeout = 2 * time.Second
)

func writeOutcome(w http.ResponseWriter, o *rpc.Outcome) {
	if o.Status == http.StatusUnauthorized {
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	writeBody(w, o.Status, o.Body)
}

func writeError(w http.ResponseWriter, err error) { writeOutcome(w, rpc.OutcomeOf(nil, err)) }

func writeJSON(w http.ResponseWriter, result any) { writeOutcome(w, rpc.OutcomeOf(result, nil)) }

func writeBody(w http.ResponseWriter, status int, body []byte) {
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	writeHeader(w, status, jsonType)
	_, _ = w.Write(body) // A failed write means that the client has gone.
}

func writeHeader(w http.ResponseWriter, status int, contentType string) {
	contentHeader(w.Header(), contentType)
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeTimeout)) // It fails only on a closed connection.
	w.WriteHeader(status)
}

func contentHeader(header http.Header, contentType string) http.Header {
	header.Set("Content-Type", contentType)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")
	return header
}

// forbidBuffering asks nginx to pass each line on at once. By default it holds them until it has kilobytes.
func forbidBuffering(w http.ResponseWriter) { w.Header().Set("X-Accel-Buffering", "no") }
