package httpapi

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/server/refusals"
	"halden.example/bracket/internal/server/registry"
)

const (
	refusalsOperation = "refusals"
	// refusalsTimeout lets a server read a full log.
	refusalsTimeout = 5 * time.Second
)

// Refusals is the result of GET /v1/refusals.
type Refusals struct {
	*refusals.Summary
	// MissingServers did not answer, so their refusals are not counted.
	MissingServers []int `json:"missing_servers"`
}

func readSince(rawQuery string) (time.Duration, error) {
	since := 12 * time.Hour
	if err := (parameters{"since": &since}).read(rawQuery); err != nil {
		return 0, err
	}
	if since <= 0 {
		return 0, mistake("bad_parameter", "since must be a time back from now, such as 12h, not %v", since)
	}
	return since, nil
}

func (h *Handler) allRefusals(w http.ResponseWriter, r *http.Request, _ *registry.Token) error {
	if _, err := readSince(r.URL.RawQuery); err != nil {
		return err
	}
	if len(h.Cluster.Status().Members) == 0 {
		return unavailable("this server does not know the others yet")
	}
	var (
		mutex   sync.Mutex
		total   refusals.Tally
		missing = []int{}
	)
	h.onEveryServer(func(member cluster.MemberStatus) {
		var summary refusals.Summary
		err := h.read(r.Context(), member.Server, &Call{Operation: refusalsOperation, Parameters: r.URL.RawQuery}, refusalsTimeout, &summary)
		mutex.Lock()
		defer mutex.Unlock()
		if err != nil {
			missing = append(missing, member.Server)
			return
		}
		total.Add(&summary)
	})
	slices.Sort(missing)
	writeJSON(w, Refusals{total.Summary(), missing})
	return nil
}

// ownRefusals counts back on this server's own clock, the one that stamped its log.
func (h *Handler) ownRefusals(_ context.Context, call *Call) (any, error) {
	since, err := readSince(call.Parameters)
	if err != nil {
		return nil, err
	}
	return h.Refusals.Since(time.Now().Add(-since))
}
