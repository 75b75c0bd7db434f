package registry

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"time"
)

// Role is what a token may do.
type Role string

// A reader asks and looks. An operator also changes labels, marks of service and its own standing questions,
// and an administrator everything.
const (
	Reader   Role = "reader"
	Operator Role = "operator"
	Admin    Role = "admin"
)

var roles = []Role{Reader, Operator, Admin}

// Covers reports whether r may do all that other may.
func (r Role) Covers(other Role) bool { return slices.Index(roles, r) >= slices.Index(roles, other) }

// Priority says whose queries are refused first under overload.
type Priority string

// The priorities.
const (
	Low    Priority = "low"
	Normal Priority = "normal"
	High   Priority = "high"
)

// Rank is -1, 0 or 1, from Low to High.
func (p Priority) Rank() int {
	switch p {
	case Low:
		return -1
	case High:
		return 1
	default:
		return 0
	}
}

// SiteAdmin names the token that comes with a site's credentials. It is not kept in the registry.
const SiteAdmin = "admin"

const maxTokens = 10_000

var plainName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$`)

// Token is a named client. Only a hash of its secret is kept.
type Token struct {
	Name     string   `json:"name"`
	Role     Role     `json:"role"`
	Priority Priority `json:"priority"`
	// Budget is the field cost per second that its queries may spend on probes. Zero is no limit.
	Budget float64 `json:"budget"`
	// ExpiresAtMs is in Unix milliseconds, by each server's wall clock. Zero is never.
	ExpiresAtMs int64 `json:"expires_at_ms,omitempty"`
	// Scope, unless empty, selects the only sensors that an operator may change.
	Scope string `json:"scope,omitempty"`
	Hash  Hash   `json:"sha256,omitzero"`
	// Person is nil unless the token came from a sign-in.
	Person *Person `json:"person,omitempty"`
	// RestoredFrom is its fingerprint in the backup that brought it here, if one did. Earlier releases drop it.
	RestoredFrom string `json:"-"`
}

// Expired reports whether the token's time is over.
func (t Token) Expired(now time.Time) bool {
	return t.ExpiresAtMs != 0 && now.UnixMilli() >= t.ExpiresAtMs
}

// Shown is the token without its hash.
func (t Token) Shown() Token {
	t.Hash = Hash{}
	return t
}

// Token returns the one with this hash, even if it has expired, or nil.
func (s *State) Token(hash Hash) *Token { return s.byHash[hash] }

// Fingerprint names the token among the revoked credentials.
func (t Token) Fingerprint() string { return hex.EncodeToString(t.Hash[:]) }

// Hash is the SHA-256 of a secret. Secrets hold 128 random bits, so a slow hash would add nothing.
type Hash [sha256.Size]byte

// NewSecret returns a fresh secret and its hash.
func NewSecret() (string, Hash) {
	secret := "bracket_" + rand.Text()
	return secret, sha256.Sum256([]byte(secret))
}

// MarshalText writes hexadecimal.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText reads what MarshalText writes.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(h)) {
		return errors.New("a token's sha256 must be 64 hexadecimal digits")
	}
	_, err := hex.Decode(h[:], text)
	return err
}

// TokensWith adds a token to the list. One that has expired leaves only to give up its name or to make room,
// since the clocks that call it expired may be wrong.
func (s *State) TokensWith(added Token, now time.Time) []Token {
	tokens := slices.DeleteFunc(slices.Clone(s.Tokens), func(t Token) bool { return t.Name == added.Name && t.Expired(now) })
	oldest := -1
	for i, t := range tokens {
		if t.Expired(now) && (oldest < 0 || t.ExpiresAtMs < tokens[oldest].ExpiresAtMs) {
			oldest = i
		}
	}
	if len(tokens) >= maxTokens && oldest >= 0 {
		tokens = slices.Delete(tokens, oldest, oldest+1)
	}
	return append(tokens, added)
}

func checkRights(role Role, scope string) error {
	if !slices.Contains(roles, role) {
		return fmt.Errorf("role must be reader, operator or admin, not %.40q", role)
	}
	if scope != "" && role != Operator {
		return fmt.Errorf("a scope limits what an operator may change, so it cannot go with the role %s", role)
	}
	return nil
}

// CheckTokens says what is wrong with a list of tokens.
func CheckTokens(tokens []Token) error {
	if len(tokens) > maxTokens {
		return fmt.Errorf("a site may have at most %d tokens", maxTokens)
	}
	taken := map[string]bool{SiteAdmin: true}
	for _, t := range tokens {
		switch rightsErr := checkRights(t.Role, t.Scope); {
		case !plainName.MatchString(t.Name):
			return fmt.Errorf("token name %.70q must be 1 to 64 letters, digits and . _ @ -, starting with a letter or digit", t.Name)
		case taken[t.Name]:
			return fmt.Errorf("there is already a token named %q", t.Name)
		case rightsErr != nil:
			return rightsErr
		case t.Priority != Low && t.Priority != Normal && t.Priority != High:
			return fmt.Errorf("priority must be low, normal or high, not %.40q", t.Priority)
		case !(t.Budget >= 0) || math.IsInf(t.Budget, 0):
			return fmt.Errorf("budget must be a finite number, zero or more, not %v", t.Budget)
		case t.Hash == Hash{}:
			return fmt.Errorf("token %q has no sha256", t.Name)
		}
		taken[t.Name] = true
	}
	return nil
}

// IsSignedIn reports whether a person has the name now, so that no token may.
func (s *State) IsSignedIn(name string, now time.Time) bool {
	return slices.ContainsFunc(s.SignIns, func(t Token) bool { return t.Name == name && !t.Expired(now) })
}
