package registry

import (
	"crypto/sha256"
	"fmt"
	"slices"
)

// Revokes reports whether the credential with this fingerprint is revoked.
func (s *State) Revokes(fingerprint string) bool {
	_, found := slices.BinarySearch(s.Revoked, fingerprint)
	return found
}

// RevokesToken is Revokes for a client's token.
func (s *State) RevokesToken(t Token) bool { return s.Revokes(t.Fingerprint()) }

// Revoking returns the fingerprints that end a token. The second counts the revocations of its name:
// a restore gives a token a new secret, so the first alone would not match the token in every backup.
func (s *State) Revoking(t Token) []string {
	return []string{t.Fingerprint(), nextRevocation(t.Name, s.Revokes)}
}

// RevokedSince reports whether a backup's token has been revoked after the backup was made, under any secret.
func (s *State) RevokedSince(b *Backup, t Token) bool {
	return s.RevokesToken(t) || s.Revokes(nextRevocation(t.Name, (&State{Revoked: b.Revoked}).Revokes))
}

func nextRevocation(name string, known func(fingerprint string) bool) string {
	for n := 0; ; n++ {
		// No secret has a line break, so this is no token's fingerprint.
		if next := (Token{Hash: sha256.Sum256(fmt.Appendf(nil, "%s\n%d", name, n))}).Fingerprint(); !known(next) {
			return next
		}
	}
}

// NotYetRevoked returns those of the fingerprints that s lacks.
func (s *State) NotYetRevoked(fingerprints []string) []string {
	return slices.DeleteFunc(slices.Clone(fingerprints), s.Revokes)
}

// RevocationReader is a cluster.LogReader that passes on the revoked fingerprints in a log, and skips all else.
// A revocation is never undone, so it may be believed from a log that is old or not committed.
type RevocationReader func(fingerprints []string)

// Restore takes a snapshot.
func (r RevocationReader) Restore(data []byte) { r.Apply(data) }

// Apply takes an encoded Change. Data that cannot be read is left for the registry to report.
func (r RevocationReader) Apply(data []byte) {
	var either struct {
		ID, Revision uint64 // gob needs a field in common with a change and with a snapshot
		Revoked      []string
	}
	if decode(data, &either) == nil && len(either.Revoked) > 0 {
		r(either.Revoked)
	}
}
