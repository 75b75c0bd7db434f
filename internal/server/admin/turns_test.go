package admin

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

var stolen = registry.Token{Name: "stolen", Role: registry.Admin, Priority: registry.Low, Hash: registry.Hash{1}}

func TestRevocationOvertakesAChangeThatIsBeingPrepared(t *testing.T) {
	for _, caller := range []registry.Hash{stolen.Hash, {}} {
		for _, listsTokens := range []bool{false, true} {
			inTrouble(t, noTrouble, func(t *testing.T, a *Admin, _ *stubHost) {
				setTokens(a, stolen)
				ended, began := make(chan error), time.Now()
				go func() {
					_, err := a.committer.change(t.Context(), &rpc.Call{Token: caller}, func(state *registry.State) (*registry.Change, error) {
						time.Sleep(time.Second)
						return &registry.Change{Mark: &registry.Mark{Sensor: "a", Reason: "wet"}, SetTokens: listsTokens, Tokens: state.Tokens}, nil
					})
					ended <- err
				}()
				synctest.Wait()
				if perform(t, a, &rpc.Call{Operation: RevokeToken, Name: stolen.Name}); time.Since(began) > 0 {
					t.Errorf("the revocation waited for %v", time.Since(began))
				}
				err, state := <-ended, a.Registry.State()
				if made := state.InventoryVersion == 2; made != (err == nil) || made == (caller == stolen.Hash) || state.Holds(stolen.Hash) {
					t.Errorf("made: %v, with %v, and the tokens are %v", made, err, state.Tokens)
				}
			})
		}
	}
}

func TestOneTokensFloodHoldsUpNobodyForLong(t *testing.T) {
	inTrouble(t, func(context.Context, []byte, bool) error { time.Sleep(50 * time.Millisecond); return nil }, func(t *testing.T, a *Admin, _ *stubHost) {
		setTokens(a, stolen)
		var flood sync.WaitGroup
		for range 400 {
			call := puttingBack()
			call.Token = stolen.Hash
			flood.Go(func() {
				if got := a.Peers.AtLeader(t.Context(), call); got.Status != http.StatusOK {
					t.Errorf("one of the flood got %d %s", got.Status, got.Body)
				}
			})
		}
		synctest.Wait()
		began := time.Now()
		if got := a.Peers.AtLeader(t.Context(), takingOut()); got.Status != http.StatusOK || time.Since(began) > time.Second {
			t.Errorf("got %d after %v", got.Status, time.Since(began))
		}
		flood.Wait()
	})
}

func TestRepeatWithAVersionTellsWhetherTheChangeIsConfirmed(t *testing.T) {
	for _, away := range []bool{false, true} {
		inTrouble(t, func(_ context.Context, _ []byte, everyMember bool) error {
			return map[bool]error{true: context.DeadlineExceeded}[away && everyMember]
		}, func(t *testing.T, a *Admin, _ *stubHost) {
			call := &rpc.Call{Operation: PatchInventory, Parameters: "if_version=1", Body: []byte("id,max\na,11\n")}
			perform(t, a, call)
			if got := a.Peers.Perform(t.Context(), call); got.Status != http.StatusConflict || strings.Contains(string(got.Body), "not confirmed") != away {
				t.Errorf("away: %v, and the repeat got %d %s", away, got.Status, got.Body)
			}
		})
	}
}

func (c soloCluster) ProposeUnasked(ctx context.Context, data []byte) error {
	return c.Propose(ctx, data, false)
}

func TestAdministratorWithABudgetAddsNoQuestion(t *testing.T) {
	a, _ := newAdmin(t)
	setTokens(a, registry.Token{Name: "script", Role: registry.Admin, Budget: 1, Hash: stolen.Hash})
	if got := a.Peers.Perform(t.Context(), &rpc.Call{Operation: PutQuestion, Token: stolen.Hash}); got.Status != http.StatusForbidden {
		t.Errorf("got %d %s", got.Status, got.Body)
	}
}
