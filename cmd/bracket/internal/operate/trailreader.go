package operate

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/server/trail"
)

// trailReader goes through a search page by page.
type trailReader struct {
	call   func(ctx context.Context, method, path string, body []byte) ([]byte, error)
	search url.Values
	// from, unless zero, is where the search begins.
	from time.Time
	// whole asks for all the changes of each entry.
	whole       bool
	forgottenMs int64
	restored    trail.ID
	// given has the entries so far, so that the search can begin again.
	given map[trail.ID]bool
}

func (r *trailReader) page(ctx context.Context, search url.Values) (page trail.Result, _ error) {
	data, err := r.call(ctx, http.MethodGet, "/v1/audit?"+search.Encode(), nil)
	if err == nil {
		err = json.Unmarshal(data, &page)
	}
	return page, err
}

// nextPage has a server find where the search begins, since only the servers' clocks can say how old an entry is.
// Whatever follows an entry that was reached is wanted, whatever its date.
func (r *trailReader) nextPage(ctx context.Context) (trail.Result, error) {
	if r.search.Del("since"); r.from.IsZero() || r.search.Has("after") {
		return r.page(ctx, r.search)
	}
	// The server counts back from when the request reaches it, so it must look further by as long as that can have taken.
	for allowed := 100 * time.Millisecond; ; {
		sent := time.Now()
		r.search.Set("since", sent.Add(allowed).Sub(r.from).String())
		page, err := r.page(ctx, r.search)
		took := time.Since(sent)
		if err != nil || took <= allowed {
			return page, err
		}
		allowed = took * 3 / 2
	}
}

// read gives each entry up to the present, and can be called again for those that have come since.
func (r *trailReader) read(ctx context.Context, take func(*trail.Entry)) error {
	for more := true; more; {
		page, err := r.nextPage(ctx)
		if lost, ok := errors.AsType[*api.Error](err); ok && lost.Code == "not_found" && r.search.Has("after") {
			fmt.Fprintln(os.Stderr, "The trail no longer has the last entry that was read, so it is being searched for any that are new.")
			r.search.Del("after")
			continue
		} else if err != nil {
			return err
		}
		for i := range page.Entries {
			if e := &page.Entries[i]; !r.given[e.ID] {
				if err := r.complete(ctx, e); err != nil {
					return err
				}
				take(e)
				r.given[e.ID] = true
			}
		}
		r.restored = cmp.Or(page.Restored, r.restored)
		if more, r.forgottenMs = page.More, page.ForgottenMs; page.Next != 0 {
			r.search.Set("after", page.Next.String())
		}
	}
	return nil
}

// complete fetches the changes that a page left out.
func (r *trailReader) complete(ctx context.Context, e *trail.Entry) error {
	for r.whole && e.NextChange != 0 {
		rest, err := r.page(ctx, url.Values{
			"entry": {e.ID.String()}, "from_change": {strconv.Itoa(e.NextChange)}, "sensor": r.search["sensor"], "question": r.search["question"],
		})
		if err != nil {
			return err
		}
		e.NextChange = 0
		for _, part := range rest.Entries { // There is none if the caller may see no more of it.
			e.Changes, e.NextChange, e.Unlisted = append(e.Changes, part.Changes...), part.NextChange, part.Unlisted
		}
	}
	return nil
}

// readNew is read for a follower. A restore puts its entries among the older ones, so the search then begins again.
func (r *trailReader) readNew(ctx context.Context, take func(*trail.Entry)) error {
	restored := r.restored
	err := r.read(ctx, take)
	if r.restored != restored {
		r.search.Del("after")
	}
	return err
}
