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
// The third names the cluster, since one that was rebuilt from an older backup uses the same counts again.
func (s *State) Revoking(t Token, cluster string) []string {
	return []string{t.Fingerprint(), nextRevocation(t.Name, s.Revokes), revocationIn(cluster, t.Name)}
}

// RevokedSince reports whether a backup's token has been revoked after the backup was made, under any secret. clusters are those that s has been in.
func (s *State) RevokedSince(b *Backup, t Token, clusters []string) bool {
	return s.RevokesToken(t) || s.revokesBeyond(&State{Revoked: b.Revoked}, t.Name, clusters)
}

// RevokedBy reports whether a backup has revoked a token that an earlier restore brought to s. Each rebuild in between has changed its secret.
func (s *State) RevokedBy(b *Backup, t Token) bool {
	saved := &State{Revoked: b.Revoked}
	return t.RestoredFrom != "" && (saved.Revokes(t.RestoredFrom) || saved.revokesBeyond(s, t.Name, b.Clusters))
}

// revokesBeyond reports whether s has a revocation of the name that the other lacks. clusters are those that s has been in.
func (s *State) revokesBeyond(other *State, name string, clusters []string) bool {
	return s.Revokes(nextRevocation(name, other.Revokes)) || slices.ContainsFunc(clusters, func(cluster string) bool {
		mark := revocationIn(cluster, name)
		return s.Revokes(mark) && !other.Revokes(mark)
	})
}

func nextRevocation(name string, known func(fingerprint string) bool) string {
	for n := 0; ; n++ {
		if next := markOf(name, n); !known(next) {
			return next
		}
	}
}

func revocationIn(cluster, name string) string { return markOf(name, "in "+cluster) }

// markOf is no token's fingerprint, since no secret has a line break.
func markOf(name string, which any) string {
	return Token{Hash: sha256.Sum256(fmt.Appendf(nil, "%s\n%v", name, which))}.Fingerprint()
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
