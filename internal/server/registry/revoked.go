package registry

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"

	"halden.example/bracket/internal/server/trail"
	"halden.example/bracket/internal/transport/creds"
)

// Revokes reports whether the credential with this fingerprint is revoked.
func (s *State) Revokes(fingerprint string) bool {
	_, found := slices.BinarySearch(s.Revoked, fingerprint)
	return found
}

// RevokesToken is Revokes for a client's token.
func (s *State) RevokesToken(t Token) bool { return t.IsAmong(s.Revokes) }

// IsAmong reports whether some set of revocations ends the token.
func (t Token) IsAmong(revokes func(fingerprint string) bool) bool {
	return revokes(t.Fingerprint()) || t.Person != nil && revokes(t.signedOut())
}

// signedOut is the fingerprint of a sign-in that has ended in the usual way. Those are too many to keep for ever.
func (t Token) signedOut() string { return creds.Lapsing(t.Fingerprint(), t.ExpiresAtMs) }

// revokedAfter drops the fingerprints that have lapsed whenever it adds another that will.
func (s *State) revokedAfter(c *Change) []string {
	if len(c.Revoked) == 0 {
		return s.Revoked
	}
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.Revoked, c.Revoked))))
	return slices.DeleteFunc(all, func(fingerprint string) bool {
		return c.SignIn != nil && creds.HasLapsed(fingerprint, c.SignIn.ExpiredByMs)
	})
}

// A revocation's tag is random, and is kept as one mark for each digit, so that it can be found by trying them all.
const tagDigits, tagBase = 4, 32

// Revoking returns the fingerprints that end a token. The second counts the revocations of its name:
// a restore gives a token a new secret, so the first alone would not match the token in every backup.
// The rest are its tag, since a cluster that was rebuilt or rolled back uses the same counts again.
func (s *State) Revoking(t Token) []string {
	n := s.revocationsOf(t.Name)
	fingerprints := []string{t.Fingerprint(), markOf(t.Name, n)}
	for place := range tagDigits {
		fingerprints = append(fingerprints, digitMark(t.Name, n, place*tagBase+rand.IntN(tagBase)))
	}
	return fingerprints
}

// RevokedSince reports whether a backup's token has been revoked after the backup was made, under any secret.
func (s *State) RevokedSince(b *Backup, t Token) bool {
	return s.RevokesToken(t) || s.revokesBeyond(&State{Revoked: b.Revoked}, t.Name)
}

// RevokedBy reports whether a backup may have revoked a token that an earlier restore brought to s. Each rebuild in between has changed
// its secret, and an earlier release's revocation names nobody. So any revocation of a token that is news may be this one's.
func (s *State) RevokedBy(b *Backup, t Token) bool {
	return t.RestoredFrom != "" && (slices.Contains(b.Revoked, t.RestoredFrom) || s.lacksATokenOf(b.Revoked))
}

func (s *State) lacksATokenOf(revoked []string) bool {
	return slices.ContainsFunc(revoked, func(fingerprint string) bool { return creds.IsOfToken(fingerprint) && !s.Revokes(fingerprint) })
}

// RevokedUnnamedSince reports whether s has a revocation that the backup lacks, and that cannot be traced to one of its tokens.
// If an earlier release made it, it may be that of any of them, under the secret that a restore gave.
func (s *State) RevokedUnnamedSince(b *Backup) bool {
	news := map[string]bool{}
	for _, fingerprint := range (&State{Revoked: b.Revoked}).NotYetRevoked(s.Revoked) {
		if creds.IsOfToken(fingerprint) {
			news[fingerprint] = true
		}
	}
	secrets := 0 // those that named revocations have ended, and that the backup does not show
	for _, t := range b.Tokens {
		shown := news[t.Fingerprint()]
		delete(news, t.Fingerprint())
		for n := range s.revocationsOf(t.Name) {
			before := len(news)
			delete(news, markOf(t.Name, n))
			for digit := range tagDigits * tagBase {
				delete(news, digitMark(t.Name, n, digit))
			}
			if len(news) < before {
				if !shown {
					secrets++
				}
				shown = false
			}
		}
	}
	return len(news) > secrets
}

// revokesBeyond reports whether s has a revocation of the name that the other lacks.
func (s *State) revokesBeyond(other *State, name string) bool {
	for n := range s.revocationsOf(name) {
		for digit := range tagDigits * tagBase {
			if mark := digitMark(name, n, digit); s.Revokes(mark) && !other.Revokes(mark) {
				return true
			}
		}
	}
	return false
}

func (s *State) revocationsOf(name string) (n int) {
	for s.Revokes(markOf(name, n)) {
		n++
	}
	return n
}

func digitMark(name string, revocation, digit int) string {
	return markOf(name, [2]int{revocation, digit})
}

// markOf is no token's fingerprint, since no secret has a line break.
func markOf(name string, which any) string {
	return Token{Hash: sha256.Sum256(fmt.Appendf(nil, "%s\n%v", name, which))}.Fingerprint()
}

// NotYetRevoked returns those of the fingerprints that s lacks.
func (s *State) NotYetRevoked(fingerprints []string) []string {
	return slices.DeleteFunc(slices.Clone(fingerprints), s.Revokes)
}

// Revocation is the fingerprints of one change or snapshot. Head is nil unless they have an audit entry.
type Revocation struct {
	Fingerprints []string
	Head         *trail.Head
}

// RevocationReader is a cluster.LogReader that passes on the revocations in a log, and skips all else.
// A revocation is never undone, so it may be believed from a log that is old or not committed.
type RevocationReader func(Revocation)

// Restore takes a snapshot.
func (r RevocationReader) Restore(data []byte) { r.Apply(data) }

// Apply takes an encoded Change. Data that cannot be read is left for the registry to report.
func (r RevocationReader) Apply(data []byte) {
	var either struct {
		ID, Revision uint64 // gob needs a field in common with a change and with a snapshot
		Revoked      []string
		Audit        *trail.Addition
	}
	if decode(data, &either) != nil || len(either.Revoked) == 0 {
		return
	}
	found := Revocation{Fingerprints: either.Revoked}
	if either.Audit != nil {
		found.Head = &either.Audit.Head
	}
	r(found)
}
