package bench

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/testkit/testtool"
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
		caller := testtool.MustGet(NewPlain([]string{echo.URL, first.URL}, "", "", nil))
		reply, err := caller.Ask(t.Context(), api.Request{Query: "sum(load)", DeadlineMs: 5000, Client: "script-1"})
		if err != nil || reply.Status != api.Answer || reply.High > c.mostLeft || reply.Unit != "script-1" {
			t.Errorf("after a server that is %s, got %+v, %v", name, reply, err)
		}
	}
}

func TestPlainCallerKeepsItsConnectionsAndReplacesClosedOnes(t *testing.T) {
	var opened atomic.Int32
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, `{"status":"answer","low":0,"high":1,"unit":%q}`, r.Header.Get("Authorization"))
	}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			opened.Add(1)
		}
	}
	server.Start()
	t.Cleanup(server.Close)
	queries := []workload.Query{{At: 0}, {At: time.Second}, {At: time.Second}, {At: time.Second + usualWait}, {At: time.Minute}}
	caller := testtool.MustGet(NewPlain([]string{server.URL}, "secret", "", queries))
	caller.Connect(t.Context())
	testtool.Within(t, time.Minute, "three scripts connect", func() bool { return opened.Load() == 3 })
	for _, want := range []int32{3, 4} {
		for range 20 {
			if reply, err := caller.Ask(t.Context(), api.Request{Query: "sum(load)", DeadlineMs: 5000}); err != nil || reply.Unit != "Bearer secret" {
				t.Fatalf("got %+v, %v", reply, err)
			}
		}
		if opened.Load() != want {
			t.Errorf("%d connections were opened, want %d", opened.Load(), want)
		}
		server.CloseClientConnections()
	}
}

func TestPlainCallerWithNoFileToSpareWaitsForAConnection(t *testing.T) {
	var opened atomic.Int32
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(5 * time.Millisecond)
		fmt.Fprint(w, `{"status":"answer","low":0,"high":1}`)
	}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			opened.Add(1)
		}
	}
	server.Start()
	t.Cleanup(server.Close)
	p, outcomes := testtool.MustGet(newPool(server.URL, "", nil, 2)), make(chan outcome, 20)
	for range cap(outcomes) {
		p.post([]byte("{}"), &try{asking: &asking{outcomes: outcomes}, end: time.Now().Add(time.Minute)})
	}
	for range cap(outcomes) {
		if o := <-outcomes; o.status != http.StatusOK || opened.Load() > 2 {
			t.Fatalf("got status %d, with %d connections", o.status, opened.Load())
		}
	}
}
