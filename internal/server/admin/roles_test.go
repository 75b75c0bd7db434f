package admin

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/server/signin"
	"halden.example/bracket/internal/server/trail"
	"halden.example/bracket/internal/testkit/testtool"
)

type rolesCluster struct{ soloCluster }

func (c rolesCluster) Restore(ctx context.Context, data []byte, _ cluster.Origin) error {
	return c.Propose(ctx, data, false)
}

type rolesSite struct {
	*Admin
	t *testing.T
}

func newRolesSite(t *testing.T, level uint32) rolesSite {
	t.Helper()
	a, _ := newAdmin(t)
	a.Cluster = rolesCluster{soloCluster{state: a.Registry}}
	a.Registry.Apply(testtool.MustGet((&registry.Change{Base: a.Registry.State().Revision, Level: level}).Encode()))
	return rolesSite{a, t}
}

// want performs a call, whose outcome must hold the text.
func (s rolesSite) want(text string, call rpc.Call) *rpc.Outcome {
	s.t.Helper()
	outcome := s.Peers.Perform(s.t.Context(), &call)
	if !strings.Contains(string(outcome.Body), text) {
		s.t.Fatalf("%s %s: want %q, got %s", call.Operation, call.Name, text, outcome.Body)
	}
	return outcome
}

const made = "inventory_version"

func mapping(group, body string) rpc.Call {
	return rpc.Call{Operation: MapRole, Name: group, Body: []byte(body)}
}

func arriving(name string, groups ...string) rpc.Call {
	return rpc.Call{Operation: SignIn, Caller: name, Body: testtool.MustGet(json.Marshal(signin.Person{Name: name, Subject: name, Groups: groups}))}
}

func (s rolesSite) signIn(name string, groups ...string) registry.Hash {
	var signedIn SignedIn
	testtool.Must(s.t, s.want(made, arriving(name, groups...)).Into(&signedIn))
	token, _ := s.Registry.State().Authenticate(signedIn.Secret)
	return token.Hash
}

func TestBadMappingChangesNothing(t *testing.T) {
	old := newRolesSite(t, 1)
	old.want("level raise 2", mapping("staff", `{"role": "reader"}`))
	old.want("level raise 2", arriving("ana", "staff"))
	s := newRolesSite(t, 2)
	before := s.Registry.State()
	s.want("role must be", mapping("staff", `{}`))
	s.want("cannot go with the role reader", mapping("staff", `{"role": "reader", "scope": "{id=\"a\"}"}`))
	s.want("the scope", mapping("staff", `{"role": "operator", "scope": ""}`))
	s.want("the scope", mapping("staff", `{"role": "operator", "scope": "{regoin=\"north\"}"}`))
	s.want("no space at either end", mapping("staff ", `{"role": "reader"}`))
	s.want("has no role", rpc.Call{Operation: UnmapRole, Name: "staff"})
	s.want("no_role", arriving("ana", "staff"))
	if s.Registry.State().Revision != before.Revision {
		t.Error("something was changed")
	}
}

func TestPersonMayChangeTheSensorsOfEachOfTheirGroups(t *testing.T) {
	s := newRolesSite(t, 2)
	s.want(made, mapping("first", `{"role": "operator", "scope": "{id=\"a\"}"}`))
	s.want(made, mapping("second", `{"role": "operator", "scope": "{id=\"b\"}"}`))
	both, one := s.signIn("ana", "first", "second"), s.signIn("ben", "second")
	takeOut := func(by registry.Hash, sensor string) rpc.Call {
		return rpc.Call{Operation: TakeOut, Name: sensor, Token: by, Body: []byte(`{"reason": "flooded"}`)}
	}
	s.want("forbidden", takeOut(one, "a"))
	s.want(made, takeOut(both, "a"))
	s.want(made, takeOut(both, "b"))
	s.want(`"signed_out":["ana"]`, rpc.Call{Operation: UnmapRole, Name: "first"})
	s.want("unauthorized", takeOut(both, "b"))
	s.want(made, takeOut(one, "b"))
}

func TestRevokingAPersonEndsEverySignIn(t *testing.T) {
	s := newRolesSite(t, 2)
	s.want(made, mapping("staff", `{"role": "reader"}`))
	leaving := s.signIn("ana", "staff")
	s.signIn("ana", "staff")
	s.signIn("ana", "staff")
	s.want(made, rpc.Call{Operation: SignOut, Caller: "ana", Token: leaving})
	s.want("is signed in", rpc.Call{Operation: AddToken, Body: []byte(`{"name": "ana"}`)})
	s.want(made, rpc.Call{Operation: RevokeToken, Name: "ana", Caller: "chief"})
	if state := s.Registry.State(); len(state.SignIns) != 0 || len(state.Revoked) != 3 {
		t.Errorf("%d sign-ins are left, and %d are revoked", len(state.SignIns), len(state.Revoked))
	}
	var roles []string
	for _, entry := range testtool.MustGet(s.Registry.State().Trail.Find(trail.Search{Limit: 100})).Entries {
		for _, c := range entry.Changes {
			if c.Field == "role" {
				roles = append(roles, strings.Join([]string{entry.By, string(c.Kind), c.Name, c.Old, c.New}, ","))
			}
		}
	}
	const in = "ana,token,ana,,reader"
	if want := []string{",role,staff,,reader", in, in, in, "ana,token,ana,reader,", "chief,token,ana,reader,", "chief,token,ana,reader,"}; !slices.Equal(roles, want) {
		t.Errorf("the trail has %q", roles)
	}
}

func TestRestoreBringsBackRolesButNoneThatWasTakenAway(t *testing.T) {
	s := newRolesSite(t, 2)
	s.want(made, mapping("chiefs", `{"role": "admin"}`))
	s.signIn("ana", "chiefs")
	restoring := rpc.Call{Operation: Restore, Body: testtool.MustGet(s.Registry.State().Backup([]string{"lost"}))}

	rebuilt := newRolesSite(t, 2)
	rebuilt.want(`"roles_restored":["chiefs"]`, restoring)
	if len(rebuilt.Registry.State().AllTokens()) != 0 {
		t.Error("a sign-in came back")
	}
	rebuilt.signIn("ana", "chiefs")
	rebuilt.want(made, rpc.Call{Operation: UnmapRole, Name: "chiefs"})
	rebuilt.Registry.Restore(rebuilt.Registry.Snapshot())
	rebuilt.want(`"roles_left_out":["chiefs"]`, restoring)
	rebuilt.want("no_role", arriving("ana", "chiefs"))
}
