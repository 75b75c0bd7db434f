package httpapi

import (
	"net/http"

	"github.com/klauspost/compress/gzhttp"
	"github.com/klauspost/compress/gzip"

	"halden.example/bracket/internal/server/registry"
)

// largeReply is long enough to hold up the other replies that share its connection or its network.
const largeReply = 256 << 10

var compressing, _ = gzhttp.NewWrapper(gzhttp.CompressionLevel(gzip.BestSpeed)) // It fails only on a bad option.

// writeReply compresses a large reply for a client that accepts that.
func writeReply(w http.ResponseWriter, r *http.Request, body []byte) {
	if len(body) < largeReply {
		writeBody(w, http.StatusOK, body)
		return
	}
	compressing(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { writeBody(w, http.StatusOK, body) }))(w, r)
}

func compressed(serve endpoint) endpoint {
	return func(w http.ResponseWriter, r *http.Request, who *registry.Token) error {
		compressing(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if err := serve(w, r, who); err != nil {
				writeError(w, err)
			}
		}))(w, r)
		return nil
	}
}
