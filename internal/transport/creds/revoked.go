package creds

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"maps"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A fingerprint names a revoked credential: a certificate's serial number, or an administrator's token's hash.
// Both are random, so fingerprints of different kinds or sites never meet.

func fingerprintOf(serial *big.Int) string { return serial.Text(16) }

// TokenFingerprint returns the fingerprint of an administrator's token.
func TokenFingerprint(token string) string {
	sum := sha256.Sum256([]byte(token))
	return hex.EncodeToString(sum[:])
}

// IsOfToken tells a token's fingerprint from a certificate's, which is shorter.
func IsOfToken(fingerprint string) bool { return len(fingerprint) == 2*sha256.Size }

const lapsingPrefix = "until-"

// Lapsing gives a fingerprint that need be kept only until its token would have expired.
func Lapsing(fingerprint string, expiresAtMs int64) string {
	return lapsingPrefix + strconv.FormatInt(expiresAtMs, 10) + "-" + fingerprint
}

// HasLapsed reports whether a fingerprint is from Lapsing, and its time had come by then.
func HasLapsed(fingerprint string, nowMs int64) bool {
	rest, lapses := strings.CutPrefix(fingerprint, lapsingPrefix)
	if !lapses {
		return false
	}
	until, _, _ := strings.Cut(rest, "-")
	ms, err := strconv.ParseInt(until, 10, 64)
	return err == nil && ms <= nowMs
}

// revocations is a set of fingerprints. It is never changed in place.
type revocations map[string]bool

func (r revocations) with(fingerprints ...string) revocations {
	all := revocations{}
	maps.Copy(all, r)
	for _, fingerprint := range fingerprints {
		all[fingerprint] = true
	}
	now := time.Now().UnixMilli()
	maps.DeleteFunc(all, func(fingerprint string, _ bool) bool { return HasLapsed(fingerprint, now) })
	return all
}

func (r revocations) hold(c *x509.Certificate) bool {
	return len(r) > 0 && r[fingerprintOf(c.SerialNumber)]
}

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
func (i *Identity) Revocations() []string {
	now := time.Now().UnixMilli()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(i.current.Load().revoked)), func(fingerprint string) bool { return HasLapsed(fingerprint, now) })
}
