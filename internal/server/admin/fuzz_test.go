package admin

import (
	"bytes"
	"context"
	"net/http"
	"os"
	"testing"

	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/testkit/testtool"
)

func (c soloCluster) Restore(ctx context.Context, data []byte, _ cluster.Origin) error {
	return c.Propose(ctx, data, false)
}

// restoreInto returns the state of a new cluster after the restore, or nil if that was refused.
func restoreInto(t *testing.T, backup []byte) *registry.State {
	t.Helper()
	a, _ := newAdmin(t)
	a.Registry.Restore(nil)
	switch outcome := a.Peers.Perform(t.Context(), &rpc.Call{Operation: "PUT /v1/backup", Body: backup}); {
	case outcome.Status == http.StatusOK:
		return a.Registry.State()
	case outcome.Status >= http.StatusInternalServerError || a.Registry.State().Revision != 0:
		t.Fatalf("got %d %s, at revision %d", outcome.Status, outcome.Body, a.Registry.State().Revision)
	}
	return nil
}

// FuzzRestore demands that a backup is refused whole, or gives a state whose own backup gives it again, but for the secrets.
// Format 1 has no checksum, so changes to it reach every field.
func FuzzRestore(f *testing.F) {
	second := testtool.MustGet(os.ReadFile("../registry/testdata/backup-2.json"))
	f.Add(second)
	f.Add(testtool.MustGet(os.ReadFile("../testdata/format-1/backup.json")))
	f.Add(testtool.MustGet(os.ReadFile("../registry/testdata/backup-3.json")))
	f.Add([]byte(`{"bracket_backup":1,"clusters":["0a","0b"],"revoked":["5d","ab"],"questions":[{"name":"hot","query":"sum(load) by (feeder) > 5","every_ms":1000,"deadline_ms":500,"for_ms":2000}],` +
		`"inventory":"id,quantity,min,max,feeder,source,out_of_service\na,load,0,10,1,modbus://h:502/holding/1?type=uint16,\nb,load,-1e3,10,\"2,3\",,flooded\n"}`))
	f.Fuzz(func(t *testing.T, backup []byte) {
		first := restoreInto(t, backup)
		if first == nil {
			return
		}
		saved := testtool.MustGet(first.Backup(nil))
		again := restoreInto(t, saved)
		if again == nil {
			t.Fatalf("its own backup is refused: %s", saved)
		}
		for i := range min(len(again.Tokens), len(first.Tokens)) {
			if first.Holds(again.Tokens[i].Hash) {
				t.Fatalf("%s kept its secret", again.Tokens[i].Name)
			}
			again.Tokens[i].Hash = first.Tokens[i].Hash
		}
		if resaved := testtool.MustGet(again.Backup(nil)); again.Site.Digest() != first.Site.Digest() || !bytes.Equal(resaved, saved) {
			t.Fatalf("%s became %s", saved, resaved)
		}
	})
}
