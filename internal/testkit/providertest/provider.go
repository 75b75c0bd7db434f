// Package providertest is an OpenID Connect provider at which everybody has signed in already.
package providertest

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"halden.example/bracket/internal/testkit/testtool"
)

// ClientID is the one that it knows. Everybody is in Group.
const ClientID, Group = "bracket", "staff"

// Start returns its issuer. It has only the device flow, and takes a device's code for the person's name. The code that it gives is "ana".
func Start(t testing.TB) (issuer string) {
	t.Helper()
	key, mux := testtool.MustGet(rsa.GenerateKey(rand.Reader, 2048)), http.NewServeMux()
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	issuer = server.URL
	serve := func(path string, result func(*http.Request) map[string]any) {
		mux.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			fmt.Fprintf(w, "%s", testtool.MustGet(json.Marshal(result(r))))
		})
	}
	mux.Handle("/keys", &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "k", Algorithm: oidc.RS256}}})
	serve("/.well-known/openid-configuration", func(*http.Request) map[string]any {
		return map[string]any{"issuer": issuer, "jwks_uri": issuer + "/keys", "token_endpoint": issuer + "/token", "device_authorization_endpoint": issuer + "/device"}
	})
	serve("/device", func(*http.Request) map[string]any {
		return map[string]any{"device_code": "ana", "user_code": "ABCD", "verification_uri": issuer, "expires_in": 60, "interval": 1}
	})
	serve("/token", func(r *http.Request) map[string]any {
		name := r.FormValue("device_code")
		claims := map[string]any{"iss": issuer, "aud": ClientID, "sub": name, "exp": time.Now().Add(time.Hour).Unix(), "preferred_username": name, "groups": []string{Group}}
		return map[string]any{"access_token": "a", "id_token": oidctest.SignIDToken(key, "k", oidc.RS256, string(testtool.MustGet(json.Marshal(claims))))}
	})
	return issuer
}
