package registry

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

var (
	shiftStart = time.UnixMilli(1_800_000_000_000)
	someRoles  = Mappings{{"all", Operator, ""}, {"chiefs", Admin, ""}, {"north", Operator, "{n}"}, {"south", Operator, "{s}"}, {"staff", Reader, ""}}
)

type desk struct {
	*Registry
	tb testing.TB
}

func newDesk(tb testing.TB) desk {
	tb.Helper()
	d := desk{testtool.MustGet(New(func(*inventory.Site, uint64) {}, func(err error) { tb.Error(err) })), tb}
	d.make(&Change{Level: 2, SetMappings: true, Mappings: someRoles, SetTokens: true, Tokens: []Token{{Name: "scada"}, {Name: "lapsed", ExpiresAtMs: 1}}})
	return d
}

func (d desk) make(c *Change) {
	c.Base = d.State().Revision
	d.Apply(testtool.MustGet(c.Encode()))
}

func (d desk) signIn(name string, now time.Time, groups ...string) (*Token, error) {
	secret, hash := NewSecret()
	change, err := d.State().SigningIn(name, "id of "+name, groups, hash, now, now)
	if err != nil {
		return nil, err
	}
	d.make(change)
	token, _ := d.State().Authenticate(secret)
	return token, nil
}

func TestPersonGetsTheHighestRoleAndAllItsScopes(t *testing.T) {
	for groups, want := range map[string]string{
		"staff other": "reader ", "staff north": "operator {n}", "south north south": "operator {n} or {s}", "north all": "operator ", "north chiefs staff": "admin ",
	} {
		token := testtool.MustGet(newDesk(t).signIn("Seán O'Neill", shiftStart, strings.Fields(groups)...))
		if got := fmt.Sprint(token.Role, " ", token.Scope); got != want || token.ExpiresAtMs != shiftStart.Add(12*time.Hour).UnixMilli() {
			t.Errorf("%s gave %q, until %d", groups, got, token.ExpiresAtMs)
		}
	}
}

func TestNameMeansOneCaller(t *testing.T) {
	d := newDesk(t)
	for name, want := range map[string]string{"admin": "first administrator", "scada": "already named", "--inventory": "starting with", "a\nb": "printable", "": "printable"} {
		if _, err := d.signIn(name, shiftStart, "staff"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v", name, err)
		}
	}
	testtool.MustGet(d.signIn("lapsed", shiftStart, "staff"))
	if _, err := d.State().SigningIn("lapsed", "someone else", []string{"staff"}, Hash{1}, shiftStart, shiftStart); err == nil {
		t.Error("two accounts share a name")
	}
}

func TestYearsOfShiftsLeaveNothingBehind(t *testing.T) {
	d, empty := newDesk(t), len(newDesk(t).Snapshot())
	for shift := range 300 {
		for person := range 6 {
			now := shiftStart.Add(time.Duration(shift) * 8 * time.Hour)
			token := testtool.MustGet(d.signIn(fmt.Sprint("p", (6*shift+person)%100), now, "north"))
			if person%2 == 0 {
				d.make(SigningOut(now, *token))
			}
		}
	}
	if s := d.State(); len(s.SignIns) != 6 || len(s.Revoked) != 6 || len(s.Tokens) != 2 || len(d.Snapshot()) > empty+3000 {
		t.Errorf("%d sign-ins, %d revocations and %d bytes are left", len(s.SignIns), len(s.Revoked), len(d.Snapshot()))
	}
	now := shiftStart.AddDate(1, 0, 0)
	first := testtool.MustGet(d.signIn("eager", now, "staff"))
	for range maxSignInsEach {
		testtool.MustGet(d.signIn("eager", now, "staff"))
	}
	if s := d.State(); len(s.SignIns) != maxSignInsEach || s.Holds(first.Hash) || !s.RevokesToken(*first) {
		t.Errorf("one person has %d sign-ins", len(s.SignIns))
	}
}

// The oracle asks of each mapping alone whether it allows an act.
func TestNoSignInOutlastsItsRights(t *testing.T) {
	type act struct {
		role  Role
		scope string
	}
	acts := []act{{Reader, ""}, {Operator, "{n}"}, {Operator, "{s}"}, {Operator, ""}, {Admin, ""}}
	allows := func(role Role, scopes []string, a act) bool {
		return role.Covers(a.role) && (a.role == Reader || len(scopes) == 0 || slices.Contains(scopes, a.scope))
	}
	random, d, ended := rand.New(rand.NewPCG(1, 2)), newDesk(t), 0
	group := func() string { return someRoles[random.IntN(len(someRoles))].Group }
	for step := range 500 {
		_, _ = d.signIn(fmt.Sprint("p", step%7), shiftStart, group(), group()) // Its groups may have no role now.
		before, given := d.State(), acts[random.IntN(len(acts))]
		next := before.Mappings.With(Mapping{group(), given.role, given.scope})
		if step%4 == 0 {
			next = before.Mappings.Without(group())
		}
		change, _ := before.Remapping(next)
		d.make(change)
		d.Restore(d.Snapshot())
		for _, token := range before.SignIns {
			exceeds := slices.ContainsFunc(acts, func(a act) bool {
				return allows(token.Role, token.Scopes(), a) && !slices.ContainsFunc(d.State().Mappings, func(m Mapping) bool {
					return slices.Contains(token.Person.Groups, m.Group) && allows(m.Role, Token{Scope: m.Scope}.Scopes(), a)
				})
			})
			if exceeds == d.State().Holds(token.Hash) || exceeds != d.State().RevokesToken(token) {
				t.Fatalf("step %d: under %v, %+v of %v is held: %v", step, next, token, token.Person.Groups, exceeds)
			} else if exceeds {
				ended++
			}
		}
	}
	if ended == 0 {
		t.Error("no sign-in was ever ended")
	}
}

func BenchmarkSignInWithFullLists(b *testing.B) {
	d, tokens := newDesk(b), make([]Token, maxTokens)
	for i := range tokens {
		_, tokens[i].Hash = NewSecret()
	}
	d.make(&Change{SetTokens: true, Tokens: tokens})
	for i := range maxSignIns {
		_, hash := NewSecret()
		d.State().SignIns = append(d.State().SignIns, Token{Name: fmt.Sprint("p", i/maxSignInsEach), Hash: hash, ExpiresAtMs: shiftStart.UnixMilli() + 1, Person: &Person{Subject: "id of p0"}})
	}
	if _, err := d.signIn("one too many", shiftStart, "north"); err == nil {
		b.Fatal("the list is not full")
	}
	for b.Loop() {
		testtool.MustGet(d.signIn("p0", shiftStart, "north"))
	}
}
