package registry

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

const maxMappings, maxGroupBytes = 1000, 500

// Mapping gives a role to those who sign in as members of one of the provider's groups.
type Mapping struct {
	Group string `json:"group"`
	Role  Role   `json:"role"`
	Scope string `json:"scope,omitempty"`
}

// Mappings is sorted by group. It is immutable.
type Mappings []Mapping

// Find returns a group's mapping.
func (all Mappings) Find(group string) (Mapping, bool) {
	if i, found := slices.BinarySearchFunc(all, group, func(m Mapping, group string) int { return cmp.Compare(m.Group, group) }); found {
		return all[i], true
	}
	return Mapping{}, false
}

// Without never returns nil.
func (all Mappings) Without(group string) Mappings {
	return slices.DeleteFunc(append(Mappings{}, all...), func(m Mapping) bool { return m.Group == group })
}

// With adds a mapping, or replaces that of its group.
func (all Mappings) With(added Mapping) Mappings {
	return slices.SortedFunc(slices.Values(append(all.Without(added.Group), added)), func(a, b Mapping) int { return cmp.Compare(a.Group, b.Group) })
}

// Check says what is wrong with the list.
func (all Mappings) Check() error {
	if len(all) > maxMappings {
		return fmt.Errorf("a site may map at most %d groups", maxMappings)
	}
	for _, m := range all {
		if !isPlainText(m.Group, maxGroupBytes) {
			return fmt.Errorf("the group %.70q must be 1 to %d bytes of printable text, with no space at either end", m.Group, maxGroupBytes)
		}
		if err := checkRights(m.Role, m.Scope); err != nil {
			return err
		}
	}
	return nil
}

func isPlainText(text string, mostBytes int) bool {
	return text != "" && len(text) <= mostBytes && utf8.ValidString(text) && text == strings.TrimSpace(text) &&
		!strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) })
}

// grant is what a person's groups give together.
type grant struct {
	groups []string
	role   Role
	// scopes is empty for the whole site.
	scopes []string
}

// grantTo gives the highest of the groups' roles, and the scopes of all the groups that have it. With no mapped group, the role is empty.
func (all Mappings) grantTo(groups []string) (g grant) {
	for _, group := range slices.Compact(slices.Sorted(slices.Values(groups))) {
		m, found := all.Find(group)
		if !found {
			continue
		}
		if g.groups = append(g.groups, group); !g.role.Covers(m.Role) {
			g.role, g.scopes = m.Role, nil
		}
		if m.Role == g.role && !slices.Contains(g.scopes, m.Scope) {
			g.scopes = append(g.scopes, m.Scope)
		}
	}
	if slices.Contains(g.scopes, "") {
		g.scopes = nil
	}
	return g
}

// covers reports whether the grant allows all that the token does.
func (g grant) covers(t Token) bool {
	if g.role != t.Role {
		return g.role.Covers(t.Role)
	}
	lacked := func(scope string) bool { return !slices.Contains(g.scopes, scope) }
	return len(g.scopes) == 0 || t.Scope != "" && !slices.ContainsFunc(t.Scopes(), lacked)
}

// Remapping returns the change to other mappings. It revokes each sign-in that would have more than they give.
func (s *State) Remapping(next Mappings) (c *Change, ended []string) {
	c = &Change{SetMappings: true, Mappings: next}
	for _, t := range s.SignIns {
		if !next.grantTo(t.Person.Groups).covers(t) {
			c.Revoked, ended = append(c.Revoked, t.Fingerprint()), append(ended, t.Name)
		}
	}
	return c, slices.Compact(slices.Sorted(slices.Values(ended)))
}
