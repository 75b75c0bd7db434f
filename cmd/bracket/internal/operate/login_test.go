package operate

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestLoginEndsTheSignInThatItReplaces(t *testing.T) {
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	t.Setenv("HOME", t.TempDir())
	ended, mux := make(chan string, 1), http.NewServeMux()
	for route, result := range map[string]string{
		"GET /readyz": "", "POST /v1/sign-in/device": `{"every_ms": 1, "expires_in_ms": 60000}`, admin.SignIn: `{"token": "later"}`, admin.SignOut: "{}",
	} {
		mux.HandleFunc(route, func(w http.ResponseWriter, r *http.Request) {
			if route == admin.SignOut {
				ended <- r.Header.Get("Authorization")
			}
			_, _ = io.WriteString(w, result)
		})
	}
	server := httptest.NewServer(mux)
	defer server.Close()
	c := loginCommand{cli.ConnectionFlags{Server: []string{server.Listener.Addr().String()}}}
	testtool.Must(t, c.SaveToken("earlier"))
	testtool.Must(t, c.Run(t.Context()))
	if saved := testtool.MustGet(c.SavedToken()); saved != "later" || len(ended) != 1 || <-ended != "Bearer earlier" {
		t.Errorf("%q is saved, and the earlier sign-in was not ended", saved)
	}
}
