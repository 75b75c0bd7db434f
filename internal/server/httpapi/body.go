package httpapi

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"os"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

const (
	maxBodyBytes = api.MaxRequestBytes
	// maxExportBytes holds any export, since the registry takes no inventory that could have a larger one.
	maxExportBytes = registry.MaxBackup
	// These stand for the limits that patchLimit and fileLimit give.
	bySite, byMemory = math.MaxInt64, math.MaxInt64 - 1
	// A body that is too large is read to its end if it has up to mostDiscarded. Most clients look for no response until then.
	mostDiscarded = 256 << 20
)

// patchLimit holds an export of the site, even as UTF-16, and some new columns. So it grows as the servers' memory must.
func patchLimit(site *inventory.Site) int64 {
	const least, perSensor = 16 << 20, 256
	return int64(min(least+2*site.Bulk().File+perSensor*site.Size(), maxExportBytes))
}

// fileLimit is for a whole inventory or a backup. The site's own always fits.
func (h *Handler) fileLimit(ctx context.Context, operation string) int64 {
	return min(max(h.Admin.LargestFile(ctx, operation), patchLimit(h.Registry.State().Site)), maxExportBytes)
}

// bodyPatience is 10 s, and 1 s more for each MiB that a body may have.
func bodyPatience(limit int64) time.Duration { return time.Duration(10+limit>>20) * time.Second }

// expectedBytes is the most of a body that readBody will keep.
func expectedBytes(r *http.Request, limit int64) int64 {
	switch {
	case r.ContentLength < 0:
		return limit
	case r.ContentLength > limit:
		return 0
	}
	return r.ContentLength
}

// refuseUnread returns the refusal once the caller is likely to look for it.
func refuseUnread(w http.ResponseWriter, r *http.Request, refusal error) error {
	if r.ContentLength <= mostDiscarded && r.Header.Get("Expect") == "" {
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyPatience(max(r.ContentLength, 0)))) // It fails only on a closed connection.
		_, _ = io.CopyN(io.Discard, r.Body, mostDiscarded)                                                       // It is refused either way.
	}
	return refusal
}

func readBody(w http.ResponseWriter, r *http.Request, limit int64) ([]byte, error) {
	tooLarge := func() error { return rpc.Mistake("body_too_large", "the request body is larger than %d bytes", limit) }
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Now().Add(bodyPatience(limit))) // It fails only on a closed connection.
	if r.ContentLength > limit {
		if limit > maxBodyBytes {
			return nil, refuseUnread(w, r, tooLarge())
		}
		return nil, tooLarge()
	}
	var body []byte
	var err error
	// Growing a buffer to a large size takes copies that the runtime cannot interrupt.
	if r.ContentLength > maxBodyBytes || 0 < r.ContentLength && r.ContentLength < bytes.MinRead {
		body = make([]byte, r.ContentLength)
		_, err = io.ReadFull(r.Body, body)
	} else {
		body, err = io.ReadAll(http.MaxBytesReader(w, r.Body, limit))
	}
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return nil, tooLarge()
	}
	if errors.Is(err, os.ErrDeadlineExceeded) { // The link may be at fault, and clients take a mistake as final.
		return nil, rpc.Unavailable("the request's body did not arrive in time")
	}
	if err != nil {
		return nil, rpc.Mistake("bad_body", "cannot read the request body: %v", err)
	}
	return body, control.SetReadDeadline(time.Time{})
}
