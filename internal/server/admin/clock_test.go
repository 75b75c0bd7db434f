package admin

import (
	"context"
	"testing"
	"time"

	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

func noTrouble(context.Context, []byte, bool) error { return nil }

func TestOneWrongClockNeitherDeletesNorDatesAToken(t *testing.T) {
	const year = 365 * 24 * time.Hour
	// Each has the true time and the followers' clocks, against the leader's.
	for _, leads := range [][3]time.Duration{{}, {-year, -year, -year}, {year, year, year}, {0, year, 0}, {0, 0, -year}} {
		inTrouble(t, noTrouble, func(t *testing.T, a *Admin, _ *stubHost) {
			a.CallPeer = func(ctx context.Context, server int, call *rpc.Call) (*rpc.Outcome, error) {
				if call.Operation == "wall clock" {
					return rpc.OutcomeOf(time.Now().Add(leads[server-1]).UnixMilli(), nil), nil
				}
				return a.Peers.Perform(ctx, call), nil
			}
			now := time.Now().Add(leads[0]).UnixMilli()
			token := func(name string, lasts int64) registry.Token {
				return registry.Token{Name: name, Role: registry.Reader, Priority: registry.Low, Hash: registry.Hash{name[0]}, ExpiresAtMs: now + lasts}
			}
			setTokens(a, token("good", 1000), token("shift", -1000))
			if a.Peers.Perform(t.Context(), &rpc.Call{Operation: AddToken, Body: []byte(`{"name":"good"}`)}).Into(new(Changed)) == nil {
				t.Errorf("with clocks %v, a good token gave up its name", leads)
			}
			perform(t, a, &rpc.Call{Operation: AddToken, Body: []byte(`{"name":"shift","expires_in_ms":2000}`)})
			if tokens := a.Registry.State().Tokens; len(tokens) != 2 || tokens[1].ExpiresAtMs != now+2000 {
				t.Errorf("with clocks %v, the tokens are %v", leads, tokens)
			}
		})
	}
}

func TestOnlyFollowersClockNeitherDeletesNorDatesAToken(t *testing.T) {
	for _, lead := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		inTrouble(t, noTrouble, func(t *testing.T, a *Admin, _ *stubHost) {
			a.CallPeer = func(ctx context.Context, server int, call *rpc.Call) (*rpc.Outcome, error) {
				switch {
				case call.Operation != clockOperation:
					return a.Peers.Perform(ctx, call), nil
				case server == 2:
					return rpc.OutcomeOf(time.Now().Add(lead).UnixMilli(), nil), nil
				}
				return nil, context.DeadlineExceeded
			}
			want := time.Now().UnixMilli() + 60_000
			body := []byte(`{"name":"shift","expires_in_ms":60000}`)
			perform(t, a, &rpc.Call{Operation: AddToken, Body: body})
			if got := a.Registry.State().Tokens[0].ExpiresAtMs; got != want {
				t.Errorf("with the follower %v ahead, the term is off by %d ms", lead, got-want)
			}
			if a.Peers.Perform(t.Context(), &rpc.Call{Operation: AddToken, Body: body}).Into(new(Changed)) == nil {
				t.Errorf("with the follower %v ahead, a good token gave up its name", lead)
			}
		})
	}
}

func TestEntriesAreDatedByTheSitesClocks(t *testing.T) {
	const hung = time.Duration(1)
	// Each has the true time and the followers' clocks, against the leader's.
	for _, leads := range [][3]time.Duration{{}, {time.Hour, time.Hour, time.Hour}, {-time.Hour, -time.Hour, -time.Hour}, {0, time.Hour, 0}, {0, hung, 0}} {
		inTrouble(t, noTrouble, func(t *testing.T, a *Admin, _ *stubHost) {
			raiseToTwo(a)
			a.CallPeer = func(ctx context.Context, server int, call *rpc.Call) (*rpc.Outcome, error) {
				switch {
				case call.Operation != clockOperation:
					return a.Peers.Perform(ctx, call), nil
				case leads[server-1] == hung:
					<-ctx.Done()
					return nil, ctx.Err()
				}
				return rpc.OutcomeOf(time.Now().Add(leads[server-1]).UnixMilli(), nil), nil
			}
			want := time.Now().Add(leads[0]).UnixMilli() // No time passes, unless a change waits for the hung server.
			perform(t, a, &rpc.Call{Operation: AddToken, Body: []byte(`{"name":"ann"}`)})
			perform(t, a, &rpc.Call{Operation: RevokeToken, Name: "ann"})
			a.Registry.Apply(a.noteOfMember(t.Context(), &rpc.Call{}, "there:1")(4, "", false))
			entries := entriesOf(a)
			if len(entries) != 3 {
				t.Fatalf("it has %+v", entries)
			}
			for _, e := range entries {
				if e.AtMs != want {
					t.Errorf("with clocks %v, %q is dated %d ms off", leads, e.Operation, e.AtMs-want)
				}
			}
		})
	}
}
