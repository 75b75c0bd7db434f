package signin

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

func TestKnownBugProviderWithFurtherDemandsRefusesASignIn(t *testing.T) {
	secret := filepath.Join(t.TempDir(), "secret")
	testtool.Must(t, os.WriteFile(secret, []byte("the-secret"), 0o600))
	for demand, isMet := range map[string]func(*http.Request) bool{
		"nothing":                func(*http.Request) bool { return true },
		"PKCE":                   func(r *http.Request) bool { return r.FormValue("code_challenge") != "" },
		"its secret in a header": func(r *http.Request) bool { _, _, has := r.BasicAuth(); return has },
	} {
		mux := http.NewServeMux()
		server := httptest.NewServer(mux)
		describe(mux, server.URL, `"token_endpoint_auth_methods_supported": ["client_secret_basic"], "device_authorization_endpoint": "`+server.URL+`/device",`)
		mux.HandleFunc("/device", func(w http.ResponseWriter, r *http.Request) {
			if w.Header().Set("Content-Type", "application/json"); !isMet(r) {
				w.WriteHeader(http.StatusBadRequest)
				fmt.Fprint(w, `{"error": "invalid_request"}`)
				return
			}
			fmt.Fprint(w, `{"device_code": "a", "user_code": "B", "expires_in": 60}`)
		})
		_, err := testtool.MustGet(New(Config{Issuer: server.URL, ClientID: "b", SecretFile: secret})).StartOnDevice(t.Context())
		if server.Close(); strings.Contains(fmt.Sprint(err), "invalid_request") == (demand == "nothing") {
			t.Errorf("a provider that demands %s gave %v, so update docs/known-issues.md if the bug has gone", demand, err)
		}
	}
}
