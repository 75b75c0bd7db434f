package proxy

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/client"
	"halden.example/bracket/internal/server/httpapi"
	"halden.example/bracket/internal/testkit/testtool"
)

// echoing is a proxy whose server tells who asked, in a field that the proxy does not know.
func echoing(t *testing.T) *proxy {
	t.Helper()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request api.Request
		_ = json.NewDecoder(r.Body).Decode(&request) // A health check has none.
		if token := r.Header.Get("Authorization"); token == "Bearer wrong" {
			http.Error(w, `{"code": "unauthorized"}`, http.StatusUnauthorized)
		} else {
			fmt.Fprintf(w, `{"status": "answer", "id": "a-b-c", "asker": "%s as %s"}`, token, request.Client)
		}
	}))
	t.Cleanup(server.Close)
	cluster := testtool.MustGet(client.New(client.Config{Servers: []string{server.URL}, Token: "its-own", NoStream: true}))
	t.Cleanup(cluster.Close)
	return &proxy{clients: newClients(cluster.WithToken), machine: "desk"}
}

func TestEachQueryGoesWithItsOwnTokenAndName(t *testing.T) {
	p := echoing(t)
	var callers sync.WaitGroup
	for n := range 60 {
		callers.Go(func() {
			token, name := []string{"", "ann", "bob"}[n%3], []string{"", "named"}[n%2]
			want := []string{"", "Bearer ann", "Bearer bob"}[n%3] + " as " + []string{fmt.Sprint("desk/port-", n), "named"}[n%2]
			if reply, err := p.ask(t.Context(), token, fmt.Sprint("port-", n), api.Request{DeadlineMs: 60_000, Client: name}); err != nil || !strings.HasSuffix(string(reply), `"`+want+`"}`) {
				t.Errorf("want %q, got %s, %v", want, reply, err)
			}
		})
	}
	callers.Wait()
	if _, err := p.ask(t.Context(), "wrong", "", api.Request{DeadlineMs: 60_000}); err == nil || len(p.clients.byToken) != 3 {
		t.Errorf("a wrong token got %v, and left %d clients", err, len(p.clients.byToken))
	}
}

func TestOnlyIdleClientsAreClosed(t *testing.T) {
	cs := echoing(t).clients
	var held []*tokenClient
	for n := range mostTokens {
		held = append(held, cs.take(fmt.Sprint(n)))
	}
	if cs.take("another") != nil || cs.take("0") != held[0] {
		t.Fatal("a full proxy must serve the tokens that it has, and no other")
	}
	for _, c := range held[:3] {
		cs.release(c, false)
	}
	held[2].usedAt = held[2].usedAt.Add(-time.Second)
	if cs.take("another") == nil || cs.byToken["2"] != nil || cs.byToken["1"] == nil {
		t.Error("the idlest did not make room")
	}
	if cs.closeIdle(time.Now().Add(keepIdle)); cs.byToken["1"] != nil || len(cs.byToken) != mostTokens-1 {
		t.Errorf("%d are left", len(cs.byToken))
	}
}

func TestOnlyLoopbackIsListenedOn(t *testing.T) {
	ended, end := context.WithCancel(t.Context())
	end()
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0", "192.0.2.1:0", "desk.test:0"} {
		if _, err := Listen(ended, address); err == nil || !strings.Contains(err.Error(), "unencrypted") {
			t.Errorf("%s: got %v", address, err)
		}
	}
}

func TestNoQueryGoesRoundBetweenProxies(t *testing.T) {
	listener := testtool.MustGet(Listen(t.Context(), "127.0.0.1:0"))
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	through := func(server string) *client.Client {
		c := testtool.MustGet(client.New(client.Config{Servers: []string{server}, NoStream: true, Via: httpapi.RelayVia}))
		t.Cleanup(c.Close)
		return c
	}
	if err := Serve(t.Context(), listener, through(listener.Addr().String())); err == nil || !strings.Contains(err.Error(), "own address") {
		t.Errorf("a proxy that names itself gave %v", err)
	}
	passedOn := false
	second := httpapi.Relay(func(context.Context, string, string, api.Request) ([]byte, error) {
		passedOn = true
		return []byte("{}"), nil
	}).Server()
	go func() { _ = second.Serve(listener) }()
	defer func() { _ = second.Close() }()
	_, err := through("localhost:"+port).Call(t.Context(), http.MethodPost, "/v1/query", []byte("{}"))
	if passedOn || err == nil || !strings.Contains(err.Error(), "another proxy") {
		t.Errorf("a second proxy passed it on: %v, and gave %v", passedOn, err)
	}
}
