package signin

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"golang.org/x/oauth2"

	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/testkit/testtool"
)

// A real provider never gives these answers. The console's tests use one for the rest.
func TestOnlyTheProvidersOwnFreshWordIsTaken(t *testing.T) {
	key, otherKey := testtool.MustGet(rsa.GenerateKey(rand.Reader, 2048)), testtool.MustGet(rsa.GenerateKey(rand.Reader, 2048))
	proof := Proof{Code: "the-code", Verifier: "the-verifier", RedirectURI: "https://one.example/"}
	for name, c := range map[string]struct {
		differs            claims
		key                *rsa.PrivateKey
		refusal, nameClaim string
		// userinfo gives the provider such an endpoint, which fails.
		userinfo bool
		want     string
	}{
		"sound":                        {want: "&{ana 17 [north south]}"},
		"a lone group":                 {differs: claims{"groups": "north"}, want: "&{ana 17 [north]}"},
		"by email":                     {differs: claims{"preferred_username": nil, "email": "a@x"}, want: "&{a@x 17"},
		"unverified email":             {differs: claims{"preferred_username": nil, "email": "a@x", "email_verified": false}, want: "&{17 17"},
		"no groups":                    {differs: claims{"groups": nil}, want: `401 "ana" is in no group, or --oidc-groups-claim`},
		"another issuer":               {differs: claims{"iss": "https://other.example"}, want: "401 the provider's ID token is not valid"},
		"another audience":             {differs: claims{"aud": "payroll"}, want: "401 the provider's ID token is not valid"},
		"another party":                {differs: claims{"aud": []string{"bracket", "payroll"}, "azp": "payroll"}, want: "401 the provider's ID token was issued to another"},
		"expired":                      {differs: claims{"exp": 1}, want: "401 the provider's ID token is not valid"},
		"another key":                  {key: otherKey, want: "401 the provider's ID token is not valid"},
		"replayed":                     {differs: claims{"nonce": "earlier"}, want: "401 the provider's ID token belongs to another"},
		"a used code":                  {refusal: `{"error": "invalid_grant", "error_description": "no the-code"}`, want: "401 the provider refused the sign-in (invalid_grant: no ***)"},
		"a wrong secret":               {refusal: `{"error": "invalid_client"}`, want: "401 the provider refused the sign-in (invalid_client; check"},
		"declined":                     {refusal: `{"error": "authorization_declined"}`, want: "401 the provider refused the sign-in (authorization_declined)"},
		"passing trouble":              {refusal: `{"error": "temporarily_unavailable"}`, want: "502 the sign-in provider cannot be used"},
		"too many groups":              {differs: claims{"groups": nil, "_claim_names": claims{"groups": "src1"}, "_claim_sources": claims{"src1": claims{"endpoint": "elsewhere"}}}, want: `401 "ana" is in too many groups`},
		"named by an unverified email": {nameClaim: "email", differs: claims{"email": "a@x", "email_verified": false}, want: "401 the provider has not verified"},
		"no userinfo":                  {userinfo: true, differs: claims{"preferred_username": nil}, want: "401 the provider's userinfo endpoint did not describe the person, and the ID token lacks"},
		"a proxy's page":               {refusal: `<html>the-code`, want: "502 the sign-in provider cannot be used: it answered 400"},
	} {
		keys, mux := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "k", Algorithm: oidc.RS256}}}, http.NewServeMux()
		server := httptest.NewServer(mux)
		keys.SetIssuer(server.URL)
		told := claims{
			"iss": server.URL, "aud": "bracket", "sub": "17", "exp": time.Now().Add(time.Hour).Unix(), "nonce": oauth2.S256ChallengeFromVerifier(proof.Verifier),
			"preferred_username": "ana", "groups": []string{"north", "south"},
		}
		maps.Copy(told, c.differs)
		if c.key == nil {
			c.key = key
		}
		if mux.Handle("/", keys); c.userinfo {
			describe(mux, server.URL, `"userinfo_endpoint": "`+server.URL+`/userinfo",`)
		}
		mux.HandleFunc("/token", func(w http.ResponseWriter, _ *http.Request) {
			if w.Header().Set("Content-Type", "application/json"); c.refusal != "" {
				w.WriteHeader(http.StatusBadRequest)
				fmt.Fprint(w, c.refusal)
				return
			}
			fmt.Fprintf(w, `{"access_token": "a", "id_token": %q}`, oidctest.SignIDToken(c.key, "k", oidc.RS256, string(testtool.MustGet(json.Marshal(told)))))
		})
		person, err := testtool.MustGet(New(Config{Issuer: server.URL, ClientID: "bracket", NameClaim: c.nameClaim})).Finish(t.Context(), proof)
		got := fmt.Sprint(person)
		if err != nil {
			got = fmt.Sprint(rpc.Describe(err).Status, " ", err)
		}
		if server.Close(); !strings.HasPrefix(got, c.want) {
			t.Errorf("%s: got %s", name, got)
		}
	}
}

func describe(mux *http.ServeMux, issuer, fields string) {
	mux.HandleFunc("/.well-known/openid-configuration", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{%s "issuer": %q, "token_endpoint": "%[2]s/token", "jwks_uri": "%[2]s/keys"}`, fields, issuer)
	})
}

func TestScopesAreThoseGivenOrElseTheUsualOnesThatAreOffered(t *testing.T) {
	for _, c := range []struct{ given, offered, want string }{
		{"", `"scopes_supported": ["openid", "groups", "allatclaims"],`, "openid groups"},
		{"", "", "openid profile email"},
		{"openid allatclaims,email", `"scopes_supported": ["openid"],`, "openid allatclaims email"},
	} {
		mux := http.NewServeMux()
		server := httptest.NewServer(mux)
		describe(mux, server.URL, c.offered)
		x := testtool.MustGet(testtool.MustGet(New(Config{Issuer: server.URL, ClientID: "b", Scopes: c.given})).begin(t.Context()))
		if server.Close(); strings.Join(x.Scopes, " ") != c.want {
			t.Errorf("%+v asks for %q", c, x.Scopes)
		}
	}
}

func TestBadFlagsAreNamed(t *testing.T) {
	const issuer = "https://login.example"
	twoLines := filepath.Join(t.TempDir(), "secret")
	testtool.Must(t, os.WriteFile(twoLines, []byte("id\nsecret\n"), 0o600))
	for c, want := range map[Config]string{
		{Issuer: issuer}: "needs both",
		{Issuer: "http://login.example", ClientID: "b"}:       "https URL",
		{Issuer: "login.example", ClientID: "b"}:              "https URL",
		{Issuer: issuer, ClientID: "b", SecretFile: "absent"}: "--oidc-secret-file: open absent",
		{Issuer: issuer, ClientID: "b", SecretFile: twoLines}: "on one line",
		{Issuer: issuer, ClientID: "b", CA: twoLines}:         "not a PEM file",
	} {
		if _, err := New(c); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}
