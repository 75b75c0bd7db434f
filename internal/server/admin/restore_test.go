package admin

import (
	"net/http"
	"strings"
	"testing"

	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/testkit/testtool"
)

func backupOf(a *Admin) []byte { return testtool.MustGet(a.Registry.State().Backup([]string{"lost"})) }

func perform(t *testing.T, a *Admin, call *rpc.Call) {
	t.Helper()
	testtool.Must(t, a.Peers.Perform(t.Context(), call).Into(new(Changed)))
}

func TestRestoreAsksBeforeItChangesAFirstInventory(t *testing.T) {
	const head = "id,quantity,min,max\na,load,0,10\n"
	for rows, changes := range map[string]bool{"": true, "b,load,0,30\n": true, "b,load,0,20\nc,load,0,1\n": true, "b,load,0,20\n": false} {
		lost, _ := newAdmin(t)
		parameters := map[bool]string{true: "retire=1"}[rows == ""]
		perform(t, lost, &rpc.Call{Operation: ApplyInventory, Parameters: parameters, Body: []byte(head + rows)})
		a, _ := newAdmin(t)
		got := a.Peers.Perform(t.Context(), &rpc.Call{Operation: Restore, Body: backupOf(lost)})
		if asked := got.Status == http.StatusConflict && strings.Contains(string(got.Body), "--if-version 1"); asked != changes || a.Registry.State().InventoryVersion != 1 {
			t.Errorf("with %q: %d %s", rows, got.Status, got.Body)
		}
		perform(t, a, &rpc.Call{Operation: Restore, Parameters: "if_version=1", Body: backupOf(lost)})
	}
}

func TestTokenThatIsRevokedUnderAnotherSecretStaysOut(t *testing.T) {
	add, revoke := &rpc.Call{Operation: AddToken, Body: []byte(`{"name":"vendor"}`)}, &rpc.Call{Operation: RevokeToken, Name: "vendor"}
	restores := func(a *Admin, backup []byte) bool {
		perform(t, a, &rpc.Call{Operation: Restore, Body: backup})
		return len(a.Registry.State().Tokens) == 1
	}
	lost, _ := newAdmin(t)
	perform(t, lost, add)
	a, _ := newAdmin(t)
	if !restores(a, backupOf(lost)) {
		t.Fatal("the token was not restored")
	}
	if perform(t, a, revoke); restores(a, backupOf(lost)) {
		t.Fatal("the revoked token is back")
	}
	without := backupOf(a)
	perform(t, a, add)
	if third, _ := newAdmin(t); restores(third, without) || !restores(third, backupOf(a)) {
		t.Error("a token that was added again under that name was left out")
	}
}

// upgradedCluster ran a release whose backups name no cluster.
type upgradedCluster struct{ soloCluster }

func (upgradedCluster) Status() cluster.Status { return cluster.Status{MayBeUnnamed: true} }

func TestTokenThatAnEarlyReleaseDroppedStaysOut(t *testing.T) {
	backup := `{"bracket_backup":1,"inventory":"id,quantity,min,max\na,load,0,10\nb,load,0,20\n",` +
		`"tokens":[{"name":"vendor","role":"admin","priority":"low","sha256":"` + strings.Repeat("1", 64) + `"}]}`
	for _, dropped := range []bool{false, true} {
		a, _ := newAdmin(t)
		if a.Cluster = (upgradedCluster{soloCluster{state: a.Registry}}); dropped {
			setTokens(a, registry.Token{Name: "vendor"})
			setTokens(a)
		}
		perform(t, a, &rpc.Call{Operation: Restore, Body: []byte(backup)})
		if tokens := a.Registry.State().Tokens; len(tokens) == 0 != dropped {
			t.Errorf("dropped: %v, and the tokens are %v", dropped, tokens)
		}
	}
}

type namedCluster struct {
	Cluster
	name string
}

func (c namedCluster) Status() cluster.Status {
	status := c.Cluster.Status()
	status.Cluster = c.name
	return status
}

func TestNewerBackupLeavesOutATokenThatWasRevokedAfterARestore(t *testing.T) {
	add := func(a *Admin) { perform(t, a, &rpc.Call{Operation: AddToken, Body: []byte(`{"name":"desk"}`)}) }
	revoke := func(a *Admin) { perform(t, a, &rpc.Call{Operation: RevokeToken, Name: "desk"}) }
	lost, _ := newAdmin(t)
	add(lost)
	monday := backupOf(lost)
	revoke(lost)
	add(lost)
	for _, revoked := range []bool{false, true} {
		a, _ := newAdmin(t)
		a.Cluster = namedCluster{a.Cluster, "rebuilt"}
		if revoked {
			perform(t, a, &rpc.Call{Operation: Restore, Body: monday})
			revoke(a)
		}
		if perform(t, a, &rpc.Call{Operation: Restore, Body: backupOf(lost)}); (len(a.Registry.State().Tokens) == 0) != revoked {
			t.Errorf("revoked: %t, and the tokens are %v", revoked, a.Registry.State().Tokens)
		}
	}
}

func TestNewerBackupEndsARestoredTokenThatItHasRevoked(t *testing.T) {
	add := &rpc.Call{Operation: AddToken, Body: []byte(`{"name":"desk"}`)}
	for story, stays := range map[string]bool{"revoked": false, "renewed": true, "added anew": true} {
		lost, _ := newAdmin(t)
		a, _ := newAdmin(t)
		if perform(t, lost, add); story == "added anew" {
			perform(t, a, add)
		} else {
			perform(t, a, &rpc.Call{Operation: Restore, Body: backupOf(lost)})
		}
		if perform(t, lost, &rpc.Call{Operation: RevokeToken, Name: "desk"}); story == "renewed" {
			perform(t, lost, add)
		}
		if perform(t, a, &rpc.Call{Operation: Restore, Body: backupOf(lost)}); (len(a.Registry.State().Tokens) == 1) != stays {
			t.Errorf("%s: there are %d tokens", story, len(a.Registry.State().Tokens))
		}
	}
}

func TestNewerBackupEndsARestoredTokenAfterTwoRebuilds(t *testing.T) {
	names := []string{"first", "second", "third"}
	for _, from := range []int{0, 1} {
		for _, revokedIn := range []int{0, 1} {
			var sites []*Admin
			for _, name := range names {
				a, _ := newAdmin(t)
				a.Cluster = namedCluster{a.Cluster, name}
				sites = append(sites, a)
			}
			restore := func(from, to int) (tokens int) {
				perform(t, sites[to], &rpc.Call{Operation: Restore, Body: testtool.MustGet(sites[from].Registry.State().Backup(names[:from+1]))})
				return len(sites[to].Registry.State().Tokens)
			}
			perform(t, sites[0], &rpc.Call{Operation: AddToken, Body: []byte(`{"name":"desk"}`)})
			if restore(0, 1) != 1 || restore(from, 2) != 1 || restore(revokedIn, 2) != 1 {
				t.Fatal("a token that nobody revoked is gone")
			}
			if perform(t, sites[revokedIn], &rpc.Call{Operation: RevokeToken, Name: "desk"}); restore(revokedIn, 2) != 0 {
				t.Errorf("the token from the %s cluster outlasts its revocation in the %s", names[from], names[revokedIn])
			}
		}
	}
}

// An earlier release revoked only a fingerprint, and a backup does not say which one a restored token once had.
func TestEarlierReleasesRevocationEndsATokenAfterTwoRebuilds(t *testing.T) {
	first, _ := newAdmin(t)
	perform(t, first, &rpc.Call{Operation: AddToken, Body: []byte(`{"name":"desk"}`)})
	last := first
	for range 2 {
		next, _ := newAdmin(t)
		perform(t, next, &rpc.Call{Operation: Restore, Body: backupOf(last)})
		last = next
	}
	newer := *first.Registry.State()
	newer.Tokens, newer.Revoked = nil, []string{newer.Tokens[0].Fingerprint()}
	if perform(t, last, &rpc.Call{Operation: Restore, Body: testtool.MustGet(newer.Backup([]string{"lost"}))}); len(last.Registry.State().Tokens) > 0 {
		t.Error("the token stays")
	}
}

// rebuiltCluster has taken the place of the one that backupOf names.
type rebuiltCluster struct{ soloCluster }

func (rebuiltCluster) Status() cluster.Status { return cluster.Status{Supersedes: []string{"lost"}} }

func TestRestoreAfterARevocationThatNamesNobodyRevivesOnlyTheNamedTokens(t *testing.T) {
	for _, earlierRelease := range []bool{false, true} {
		lost, _ := newAdmin(t)
		add := func(name string) {
			perform(t, lost, &rpc.Call{Operation: AddToken, Body: []byte(`{"name":"` + name + `"}`)})
		}
		a, _ := newAdmin(t)
		a.Cluster = rebuiltCluster{soloCluster{state: a.Registry}}
		restore := func(parameters string) (got Applied, err error) {
			err = a.Peers.Perform(t.Context(), &rpc.Call{Operation: Restore, Parameters: parameters, Body: backupOf(lost)}).Into(&got)
			return got, err
		}
		add("desk")
		testtool.MustGet(restore(""))
		if state := a.Registry.State(); earlierRelease {
			revocation := registry.Change{Base: state.Revision, Revoked: []string{state.Tokens[0].Fingerprint()}}
			a.Registry.Apply(testtool.MustGet(revocation.Encode()))
		} else {
			perform(t, a, &rpc.Call{Operation: RevokeToken, Name: "desk"})
		}
		add("wall")
		got := testtool.MustGet(restore(""))
		if earlierRelease {
			if _, err := restore("revive=wal"); got.TokensRestored != nil || len(got.TokensInDoubt) != 2 || err == nil {
				t.Errorf("got %+v, and for a misspelt name %v", got, err)
			}
			got = testtool.MustGet(restore("revive=wall"))
		}
		if tokens := a.Registry.State().Tokens; len(tokens) != 1 || got.NewSecrets["wall"] == "" {
			t.Errorf("revoked by an earlier release: %v, and the tokens are %v", earlierRelease, tokens)
		}
	}
}

func TestBackupThatRevokesOnlyACertificateEndsNoToken(t *testing.T) {
	lost, _ := newAdmin(t)
	a, _ := newAdmin(t)
	perform(t, lost, &rpc.Call{Operation: AddToken, Body: []byte(`{"name":"desk"}`)})
	perform(t, a, &rpc.Call{Operation: Restore, Body: backupOf(lost)})
	other := *lost.Registry.State()
	other.Tokens, other.Revoked = nil, []string{strings.Repeat("c", 32)}
	if perform(t, a, &rpc.Call{Operation: Restore, Body: testtool.MustGet(other.Backup([]string{"lost"}))}); len(a.Registry.State().Tokens) != 1 {
		t.Error("the token is gone")
	}
}

// The cluster keeps its name, and both of its histories revoke the same secret.
func TestRevocationAfterARollbackIsNotTakenForOneThatWasGivenUp(t *testing.T) {
	add, revoke := &rpc.Call{Operation: AddToken, Body: []byte(`{"name":"desk"}`)}, &rpc.Call{Operation: RevokeToken, Name: "desk"}
	givenUp, _ := newAdmin(t)
	rolledBack, _ := newAdmin(t)
	rebuilt, _ := newAdmin(t)
	perform(t, givenUp, add)
	rolledBack.Registry.Restore(givenUp.Registry.Snapshot())
	perform(t, givenUp, revoke)
	perform(t, givenUp, add)
	perform(t, rolledBack, revoke)
	perform(t, rebuilt, &rpc.Call{Operation: Restore, Body: backupOf(givenUp)})
	if perform(t, rebuilt, &rpc.Call{Operation: Restore, Body: backupOf(rolledBack)}); len(rebuilt.Registry.State().Tokens) > 0 {
		t.Error("the newer backup does not end the restored token")
	}
	if perform(t, rolledBack, &rpc.Call{Operation: Restore, Body: backupOf(givenUp)}); len(rolledBack.Registry.State().Tokens) > 0 {
		t.Error("the revoked token is back")
	}
}
