package httpapi

import (
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

// Whatever tells of the site passes letOut as it leaves, since its token may have ended at any time since it was let in.

// A reply waits up to trustWait for a server that is just back to learn what has been revoked.
const trustWait = 250 * time.Millisecond

// letOut returns nil if a request may have what has been made for it. It returns errCutOff if this server cannot tell that by the given time.
func (h *Handler) letOut(r *http.Request, until clock.Time) error {
	if h.IsSiteAdmin == nil {
		return nil
	}
	trusted := h.trust.await(min(until, clock.Now().Add(trustWait)))
	if err := h.tokenEnded(r); err != nil || trusted {
		return err
	}
	return errCutOff
}

// letsOutAtOnce reports whether letOut would return nil without waiting.
func (h *Handler) letsOutAtOnce(r *http.Request) bool {
	return h.IsSiteAdmin == nil || h.trust.within(longestGap) && h.allowedAtOnce(r, registry.Reader) != nil
}

// tokenEnded goes by what this server knows. One that has left its cluster owes a refusal, which tells nothing.
func (h *Handler) tokenEnded(r *http.Request) error {
	if _, err := h.authorize(r, registry.Reader); !errors.Is(err, admin.ErrWithdrawn) {
		return err
	}
	return nil
}

// leavesBy is how long a reply may wait to be let out. One that tells nothing has nothing to wait for.
func (q *activeQuery) leavesBy() clock.Time {
	if q.reply.Reason == api.NoQuorum && q.reply.Unbounded() && q.reply.Groups == nil {
		return q.Received
	}
	return q.Due().Add(-api.WayBack(time.Duration(q.Request.DeadlineMs) * time.Millisecond))
}

// withhold takes what letOut gave. A query is owed a refusal, even by a server that doubts its token.
func (q *activeQuery) withhold(denial error) error {
	if !errors.Is(denial, errCutOff) {
		return denial
	}
	if q.reply = q.reply.WithoutBounds(); q.reply.Verdict != "" {
		q.reply.Verdict = api.Unknown
	}
	q.reply.Reason = api.NoQuorum
	return nil
}

// namesTheSite reports whether an error is a query's mistake, whose message may list labels and quantities.
func namesTheSite(err error) bool {
	return err != nil && rpc.Describe(err).Status == http.StatusBadRequest
}

// screened is the error that may be shown in place of a query's.
func (h *Handler) screened(r *http.Request, err error) error {
	if namesTheSite(err) {
		if denial := h.letOut(r, clock.Never); denial != nil {
			return denial
		}
	}
	return err
}

// isChange reports whether a request may change the registry. The leader checks its token, and the change may end that.
func (h *Handler) isChange(r *http.Request) bool {
	if !h.Admin.Peers.Handles(r.Pattern) || strings.HasPrefix(r.Pattern, http.MethodGet) {
		return false
	}
	dryRun, _ := strconv.ParseBool(r.URL.Query().Get("dry_run")) // The leader refuses one that cannot be read.
	return !dryRun
}

// guardedWriter is the way out for responses other than queries'. It gives the denial in place of one, or cuts short one that has begun.
type guardedWriter struct {
	http.ResponseWriter
	check func() error
	// denial is final once it is set. cut says that the response had begun by then.
	denial     error
	begun, cut bool
}

func (w *guardedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *guardedWriter) passes() bool {
	if w.denial != nil {
		return false
	}
	if w.denial = w.check(); w.denial != nil && !w.begun {
		clear(w.Header())
		writeError(w.ResponseWriter, w.denial)
	}
	w.cut, w.begun = w.denial != nil && w.begun, true
	return w.denial == nil
}

func (w *guardedWriter) WriteHeader(status int) {
	if w.passes() {
		w.ResponseWriter.WriteHeader(status)
	}
}

func (w *guardedWriter) Write(data []byte) (int, error) {
	if !w.passes() {
		if w.cut {
			return 0, w.denial
		}
		return len(data), nil // A failure would have the endpoint abort the denial too.
	}
	return w.ResponseWriter.Write(data)
}
