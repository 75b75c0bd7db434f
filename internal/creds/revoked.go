package creds

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"maps"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A fingerprint names a revoked credential: a certificate's serial number, or an administrator's token's hash.
// Both are random, so fingerprints of different kinds or sites never meet.

func fingerprintOf(serial *big.Int) string { return serial.Text(16) }

// TokenFingerprint returns the fingerprint of an administrator's token.
func TokenFingerprint(token string) string {
	sum := sha256.Sum256([]byte(token))
	return hex.EncodeToString(sum[:])
}

// revocations is a set of fingerprints. It is never changed in place.
type revocations map[string]bool

func (r revocations) with(fingerprints ...string) revocations {
	all := revocations{}
	maps.Copy(all, r)
	for _, fingerprint := range fingerprints {
		all[fingerprint] = true
	}
	return all
}

func (r revocations) hold(c *x509.Certificate) bool { return r[fingerprintOf(c.SerialNumber)] }

// Revoke ends credentials that this party's folder may not list. Nothing undoes it.
func (i *Identity) Revoke(fingerprints []string) {
	i.changing.Lock()
	defer i.changing.Unlock()
	f := *i.current.Load()
	f.revoked = f.revoked.with(fingerprints...)
	i.current.Store(&f)
}

// Revokes reports whether this party knows the credential with that fingerprint to be revoked.
func (i *Identity) Revokes(fingerprint string) bool { return i.current.Load().revoked[fingerprint] }

// Revocations returns the fingerprints of all that this party knows to be revoked.
func (i *Identity) Revocations() []string { return slices.Sorted(maps.Keys(i.current.Load().revoked)) }

// tokenHashes is the file admin-token.sha256: a line with the token's hash, empty if there is none,
// and then a line for each earlier token. Without those, an older file would look like a newer one.
type tokenHashes struct {
	current string
	revoked []string
}

const revokedPrefix = "revoked "

func readTokenHashes(dir string) (hashes tokenHashes, err error) {
	path := filepath.Join(dir, tokenHashFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return hashes, err
	}
	if len(text) == 0 { // With no token there is still an empty line.
		return hashes, fmt.Errorf("%s is damaged: it is empty", path)
	}
	for line := range strings.Lines(string(text)) {
		hash, revoked := strings.CutPrefix(strings.TrimSpace(line), revokedPrefix)
		switch sum, err := hex.DecodeString(hash); {
		case hash == "":
		case err != nil || len(sum) != sha256.Size:
			return tokenHashes{}, fmt.Errorf("%s is damaged: %.80q is not a token's hash", path, hash)
		case revoked:
			hashes.revoked = append(hashes.revoked, hash)
		default:
			hashes.current = hash
		}
	}
	return hashes, nil
}

// replacedBy returns the file's next content.
func (t tokenHashes) replacedBy(hash string) []byte {
	text := []byte(hash + "\n")
	for _, earlier := range slices.Concat(t.revoked, []string{t.current}) {
		if earlier != "" {
			text = fmt.Appendln(text, revokedPrefix+earlier)
		}
	}
	return text
}
