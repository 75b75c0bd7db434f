package httpapi

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

func TestOnlyALargeReplyIsCompressedAndOnlyForAClientThatAcceptsIt(t *testing.T) {
	for _, c := range []struct {
		size          int
		accepts, want bool
	}{{largeReply - 1, true, false}, {largeReply, true, true}, {largeReply, false, false}} {
		body := bytes.Repeat([]byte("7"), c.size)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { writeReply(w, r, body) }))
		defer server.Close()
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL, nil)
		response, err := (&http.Transport{DisableCompression: !c.accepts}).RoundTrip(request)
		testtool.Must(t, err)
		got, err := io.ReadAll(response.Body)
		if _ = response.Body.Close(); err != nil || !bytes.Equal(got, body) || response.Uncompressed != c.want {
			t.Errorf("%+v: got %d bytes, compressed %v, error %v", c, len(got), response.Uncompressed, err)
		}
	}
}
