package creds

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/internal/testkit/testtool"
)

func TestOlderListOrDamagedKeyLetsNobodyBackIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := newSite(t)
		dir := site.Folder("server-1")
		server, north := open(t, site, "server-1"), open(t, site, "north").Dialing()
		oldList, listErr := os.ReadFile(filepath.Join(dir, revokedFile))
		key, keyErr := os.ReadFile(filepath.Join(dir, identityFile))
		token, tokenErr := os.ReadFile(filepath.Join(site.Folder(AdminFolder), TokenFile))
		oldHash, hashErr := os.ReadFile(filepath.Join(dir, tokenHashFile))
		testtool.Must(t, errors.Join(listErr, keyErr, tokenErr, hashErr))
		staysOut := func(err error) {
			t.Helper()
			testtool.Must(t, err)
			time.Sleep(2 * reloadEvery)
			_, err = connect(t, server.Listening(Stations), north)
			wantError(t, err, "north is revoked")
			if server.IsAdminToken(strings.TrimSpace(string(token))) {
				t.Error("the revoked token works")
			}
		}
		staysOut(errors.Join(site.Revoke("north"), site.Revoke(AdminFolder), WriteFile(dir, identityFile, key[:len(key)/2])))
		staysOut(errors.Join(WriteFile(dir, identityFile, key), WriteFile(dir, revokedFile, oldList), WriteFile(dir, tokenHashFile, oldHash)))
	})
}

func TestTokenThatWasNeverSeenIsRevokedToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := newSite(t)
		dir, server := site.Folder("server-1"), open(t, site, "server-1")
		replace := func() (token string, hashes []byte) {
			testtool.Must(t, site.Replace(AdminFolder))
			text := testtool.MustGet(os.ReadFile(filepath.Join(site.Folder(AdminFolder), TokenFile)))
			return strings.TrimSpace(string(text)), testtool.MustGet(os.ReadFile(filepath.Join(dir, tokenHashFile)))
		}
		skipped, older := replace()
		latest, _ := replace()
		time.Sleep(2 * reloadEvery)
		testtool.Must(t, WriteFile(dir, tokenHashFile, older))
		time.Sleep(2 * reloadEvery)
		if server.IsAdminToken(skipped) || !server.IsAdminToken(latest) {
			t.Error("an older file changed the token")
		}
	})
}

func TestEmptyTokenFileLocksNobodyOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := newSite(t)
		server, token := open(t, site, "server-1"), testtool.MustGet(os.ReadFile(filepath.Join(site.Folder(AdminFolder), TokenFile)))
		testtool.Must(t, WriteFile(site.Folder("server-1"), tokenHashFile, nil))
		time.Sleep(2 * reloadEvery)
		if !server.IsAdminToken(strings.TrimSpace(string(token))) {
			t.Error("the token was dropped")
		}
	})
}
