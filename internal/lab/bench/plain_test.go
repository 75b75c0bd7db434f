package bench

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/testtool"
)

func TestPlainCallerMovesOnWithWhatIsLeftOfTheDeadline(t *testing.T) {
	for name, c := range map[string]struct {
		first    http.HandlerFunc
		mostLeft float64
	}{
		"silent":  {func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }, 4000},
		"failing": {func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }, 4999},
		"no quorum": {func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(w, `{"status":"refusal","reason":"no_quorum"}`)
		}, 4999},
	} {
		first := httptest.NewServer(c.first)
		echo := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var request api.Request
			_ = json.NewDecoder(r.Body).Decode(&request)
			fmt.Fprintf(w, `{"status":"answer","low":0,"high":%d,"unit":%q}`, request.DeadlineMs, request.Client)
		}))
		t.Cleanup(first.Close)
		t.Cleanup(echo.Close)
		caller := testtool.MustGet(NewPlain([]string{echo.URL, first.URL}, "", ""))
		reply, err := caller.Ask(t.Context(), api.Request{Query: "sum(load)", DeadlineMs: 5000, Client: "script-1"})
		if err != nil || reply.Status != api.Answer || reply.High > c.mostLeft || reply.Unit != "script-1" {
			t.Errorf("after a server that is %s, got %+v, %v", name, reply, err)
		}
	}
}
