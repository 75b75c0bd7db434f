package server

import (
	"testing"
	"time"

	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/transport/socket"
)

func TestOnlyAGuardedServerWidensANameThatMeansLoopback(t *testing.T) {
	for _, c := range []struct {
		address, resolved string
		guarded           bool
		want              string
	}{
		{"one.test:7440", "127.0.1.1", true, ":7440"},
		{"one.test:7440", "192.0.2.1", true, "192.0.2.1:7440"},
		{"one.test:7440", "127.0.1.1", false, "one.test:7440"},
		{"localhost:7440", "127.0.0.1", true, "localhost:7440"},
		{"localhost:7440", "127.0.0.1", false, "localhost:7440"},
		{"127.0.1.1:7440", "127.0.1.1", true, "127.0.1.1:7440"},
		{":7440", "127.0.1.1", true, ":7440"},
	} {
		names := new(socket.Dialer)
		names.Resolver = testtool.Resolver(func(string) time.Duration { return 0 }, c.resolved)
		if got, err := listenAddress(t.Context(), names, c.address, c.guarded); got != c.want || err != nil {
			t.Errorf("%+v: got %q, %v", c, got, err)
		}
	}
}

func TestServerTellsOnlyAnHTTPAddressThatIsSurelyItsOwn(t *testing.T) {
	for _, c := range []struct{ http, peer, peerListen, want string }{
		{"desk.example:443", "one.example:7440", ":7440", "desk.example:443"},
		{":7401", "one.example:7440", "", "one.example:7401"},
		{"[::]:7400", "[2001:db8::1]:7440", "", "[2001:db8::1]:7400"},
		{"127.0.0.1:7401", "127.0.0.1:7441", "", "127.0.0.1:7401"},
		{"0.0.0.0:7400", "router.example:7440", ":7440", ""},
		{"localhost:7400", "one.example:7440", "", ""},
	} {
		config := Config{ID: 1, HTTP: c.http, Peers: map[int]string{1: c.peer}, PeerListen: c.peerListen}
		if got := config.httpForOthers(); got != c.want {
			t.Errorf("%+v gave %q", c, got)
		}
	}
}
