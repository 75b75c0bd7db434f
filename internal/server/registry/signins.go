package registry

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

// The tokens of people who have signed in are kept apart from the others. One person may have several, and they come and go
// every shift. So a change carries only the one that it adds, and one that is given up leaves no trace once it would have expired.

const (
	// SignInLasts is a shift.
	SignInLasts = 12 * time.Hour
	// A person's oldest sign-in gives way to a new one.
	maxSignInsEach = 10
	maxSignIns     = 10_000
	maxPersonBytes = 128
)

// Person is who signed in for a token.
type Person struct {
	// Subject is the provider's lasting name for them.
	Subject string `json:"subject"`
	// Groups has only those that were mapped.
	Groups []string `json:"groups"`
	// Scopes has the selectors that the token's Scope joins with "or".
	Scopes []string `json:"scopes,omitempty"`
}

// SignInChange is what a Change does to the sign-ins.
type SignInChange struct {
	Add *Token
	End []Hash
	// ExpiredByMs drops those that had expired by then.
	ExpiredByMs int64
}

// Scopes returns the selectors of which a sensor must match one, or none for the whole site.
func (t Token) Scopes() []string {
	switch {
	case t.Person != nil:
		return t.Person.Scopes
	case t.Scope != "":
		return []string{t.Scope}
	}
	return nil
}

// AllTokens returns a new list of the named tokens, and then the sign-ins.
func (s *State) AllTokens() []Token { return slices.Concat(s.Tokens, s.SignIns) }

// SigningIn returns the change that gives a person a token, or why they may have none.
// Its term starts at now. Others count as expired only by reached, which no one wrong clock can have moved.
func (s *State) SigningIn(name, subject string, groups []string, hash Hash, now, reached time.Time) (*Change, error) {
	if first, _ := utf8.DecodeRuneInString(name); !isPlainText(name, maxPersonBytes) || !unicode.IsLetter(first) && !unicode.IsDigit(first) {
		return nil, fmt.Errorf("the name %.130q must be up to %d bytes of printable text, starting with a letter or digit: choose another claim with --oidc-name-claim", name, maxPersonBytes)
	}
	g := s.Mappings.grantTo(groups)
	if g.role == "" {
		return nil, fmt.Errorf("%s is in no group that has a role, but only in %.100q: an administrator can add one with `bracket role map`", name, groups[:min(len(groups), 20)])
	}
	// A name owns questions and stands in the audit trail, so it must mean one caller.
	if name == SiteAdmin {
		return nil, fmt.Errorf("the name %q is kept for the first administrator's token: sign in as someone else", name)
	}
	if slices.ContainsFunc(s.Tokens, func(t Token) bool { return t.Name == name && !t.Expired(reached) }) {
		return nil, fmt.Errorf("a token is already named %s: an administrator must first run `bracket token revoke` on it", name)
	}
	var own []Token
	live := 0
	for _, t := range s.SignIns {
		if t.Expired(reached) {
			continue
		}
		if live++; t.Name != name {
			continue
		}
		if own = append(own, t); t.Person.Subject != subject {
			return nil, fmt.Errorf("another account is signed in as %s: choose a claim that is unique with --oidc-name-claim", name)
		}
	}
	ending := own[:max(0, len(own)+1-maxSignInsEach)]
	if live-len(ending) >= maxSignIns {
		return nil, errors.New("the site has as many sign-ins as it can hold, so wait until one ends")
	}
	c := SigningOut(reached, ending...)
	c.SignIn.Add = &Token{
		Name: name, Role: g.role, Priority: Normal, ExpiresAtMs: now.Add(SignInLasts).UnixMilli(), Hash: hash,
		Scope: strings.Join(g.scopes, " or "), Person: &Person{Subject: subject, Groups: g.groups, Scopes: g.scopes},
	}
	return c, nil
}

// SigningOut returns the change that ends some sign-ins. It revokes them too, since only that reaches a server which the log does not.
func SigningOut(reached time.Time, ending ...Token) *Change {
	c := &Change{SignIn: &SignInChange{ExpiredByMs: reached.UnixMilli()}}
	for _, t := range ending {
		c.SignIn.End, c.Revoked = append(c.SignIn.End, t.Hash), append(c.Revoked, t.signedOut())
	}
	return c
}

// SignInsOf returns those of one person, even if they have expired.
func (s *State) SignInsOf(name string) (own []Token) {
	for _, t := range s.SignIns {
		if t.Name == name {
			own = append(own, t)
		}
	}
	return own
}

// signInsAfter needs s to have the change's revocations.
func (s *State) signInsAfter(c *Change) []Token {
	if c.SignIn == nil && len(c.Revoked) == 0 {
		return s.SignIns
	}
	step := cmp.Or(c.SignIn, new(SignInChange))
	kept := slices.DeleteFunc(append(make([]Token, 0, len(s.SignIns)+1), s.SignIns...), func(t Token) bool {
		return t.ExpiresAtMs <= step.ExpiredByMs || slices.Contains(step.End, t.Hash) || len(c.Revoked) > 0 && s.RevokesToken(t)
	})
	if step.Add != nil {
		kept = append(kept, *step.Add)
	}
	return kept
}

// signInsChanged leaves out those that had expired, since their end is not the caller's doing. It relies on their order being kept.
func (s *State) signInsChanged(next *State, c *Change) (ended, added []Token) {
	added = next.SignIns
	for _, t := range s.SignIns {
		if len(added) > 0 && added[0].Hash == t.Hash {
			added = added[1:]
		} else if c.SignIn == nil || t.ExpiresAtMs > c.SignIn.ExpiredByMs {
			ended = append(ended, t)
		}
	}
	return ended, added
}
