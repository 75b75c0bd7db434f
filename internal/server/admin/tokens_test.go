package admin

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"

	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestChangeThatWaitsBehindTheRevocationOfItsTokenIsNotMade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, _ := newAdmin(t)
		_, hash := registry.NewSecret()
		setTokens(a, registry.Token{Name: "leaver", Role: registry.Admin, Hash: hash})

		a.committer.changing <- struct{}{}
		outcome := make(chan *rpc.Outcome)
		go func() {
			outcome <- a.Peers.Perform(t.Context(), &rpc.Call{Operation: ApplyInventory, Token: hash, Body: []byte(oneSensor)})
		}()
		synctest.Wait()
		setTokens(a)
		<-a.committer.changing
		if got := <-outcome; got.Status != http.StatusUnauthorized || a.Registry.State().InventoryVersion != 1 {
			t.Errorf("got status %d, and version %d", got.Status, a.Registry.State().InventoryVersion)
		}
	})
}

func TestLeaderThatIsBehindBlamesNoToken(t *testing.T) {
	for _, replaced := range []bool{false, true} {
		var arrive func()
		inTrouble(t, func(context.Context, []byte, bool) error {
			if replaced {
				return cluster.ErrUnknownOutcome
			}
			arrive()
			return nil
		}, func(t *testing.T, a *Admin, _ *stubHost) {
			call := takingOut()
			_, call.Token = registry.NewSecret()
			arrive = sync.OnceFunc(func() { setTokens(a, registry.Token{Name: "new", Role: registry.Admin, Hash: call.Token}) })
			if got := a.Peers.Perform(t.Context(), call); got.Status != map[bool]int{false: 200, true: 503}[replaced] {
				t.Errorf("replaced %v: %d %s", replaced, got.Status, got.Body)
			}
		})
	}
}

func setTokens(a *Admin, tokens ...registry.Token) {
	change := registry.Change{Base: a.Registry.State().Revision, SetTokens: true, Tokens: tokens}
	a.Registry.Apply(testtool.MustGet(change.Encode()))
}
