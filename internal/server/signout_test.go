package server

import (
	"fmt"
	"testing"

	"halden.example/bracket/client"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/signin"
	"halden.example/bracket/internal/testkit/providertest"
	"halden.example/bracket/internal/testkit/testtool"
)

func (s *site) signIn(n int, name string) *client.Client {
	s.t.Helper()
	var signedIn admin.SignedIn
	s.do(n, admin.SignIn, fmt.Sprintf(`{"device_code": %q}`, name), &signedIn)
	return s.connect(signedIn.Secret)
}

func TestEveryEndOfASignInReachesAServerPartedFromTheLeader(t *testing.T) {
	t.Parallel()
	issuer := providertest.Start(t)
	s, cut := relayedSite(t, func(c *Config) { c.OIDC = signin.Config{Issuer: issuer, ClientID: providertest.ClientID} })
	s.do(1, "PUT /v1/roles/"+providertest.Group, `{"role": "reader"}`, nil)
	leaver, oldest, stayer := s.signIn(1, "leaver"), s.signIn(1, "eager"), s.signIn(1, "stayer")
	for range 9 {
		s.signIn(1, "eager")
	}
	leader := s.status(1).Leader
	parted := leader%3 + 1
	cut(leader, parted)
	signedOut := make(chan error, 1)
	go func() { signedOut <- s.callServer(leaver, leader, admin.SignOut, "", nil) }()
	s.signIn(leader, "eager")
	testtool.Must(t, <-signedOut)
	for end, ended := range map[string]*client.Client{"a sign-out": leaver, "an eleventh sign-in": oldest} {
		if err := s.callServer(ended, parted, "GET /v1/catalog", "", nil); codeOf(err) != "unauthorized" {
			t.Errorf("after %s, the token got %v", end, err)
		}
	}
	testtool.Eventually(t, "another sign-in works there", func() bool { return s.callServer(stayer, parted, "GET /v1/catalog", "", nil) == nil })
}
