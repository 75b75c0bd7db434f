package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
)

func TestWatcherIsToldOfALossAndMovesOn(t *testing.T) {
	for name, test := range map[string]struct {
		sicken func(*fake)
		told   api.Reason
	}{
		"killed":    {(*fake).kill, api.NoServer},
		"paused":    {(*fake).pause, api.NoServer},
		"no quorum": {func(f *fake) { f.reply.Store(refusal(api.NoQuorum, 9)) }, api.NoQuorum},
	} {
		t.Run(name, func(t *testing.T) {
			c, fakes := cluster(t, 2)
			fakes[1].pause() // or its first reply could replace the notice before the loop has taken it
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			var seen []string
			for answer, err := range c.Watch(ctx, aQuestion, time.Second) {
				if refused, ok := errors.AsType[*RefusalError](err); ok {
					seen = append(seen, string(refused.Reply.Reason))
					fakes[1].resume()
					continue
				}
				if seen = append(seen, fmt.Sprint("server ", answer.Version)); len(seen) == 1 {
					test.sicken(fakes[0])
				}
				if answer.Version == 1 {
					break
				}
			}
			if want := []string{"server 0", string(test.told), "server 1"}; !slices.Equal(slices.Compact(seen), want) {
				t.Errorf("saw %q, want %q", seen, want)
			}
		})
	}
}

func TestMistakeEndsAWatch(t *testing.T) {
	server := unstarted(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.WriteHeader(http.StatusBadRequest)
		_ = json.NewEncoder(w).Encode(api.Error{Code: "bad_query", Message: r.FormValue("query")})
	}))
	server.Start()
	var errs []error
	for _, err := range connect(t, Config{Servers: []string{server.URL}}).Watch(t.Context(), aQuestion, time.Second) {
		errs = append(errs, err)
	}
	if len(errs) != 1 || errs[0].Error() != aQuestion.Query {
		t.Errorf("got %v", errs)
	}
}
