package server

import (
	"slices"
	"strings"
	"testing"

	"halden.example/bracket/internal/server/httpapi"
)

func TestRestoreRevivesNoRevokedToken(t *testing.T) {
	old, secrets, backup := newSite(t, 1, true), map[string]string{}, ""
	for _, name := range []string{"leaked", "scada", "shedding"} {
		var issued httpapi.IssuedToken
		old.do(1, "POST /v1/tokens", `{"name":"`+name+`"}`, &issued)
		secrets[name] = issued.Secret
	}
	old.do(1, "GET /v1/backup", "", &backup)
	old.do(1, "DELETE /v1/tokens/leaked", "", nil)
	old.stops[1]()
	old.start(1)
	old.awaitReady(1)

	fresh, whole := newSite(t, 1, true), newSite(t, 1, true)
	for _, step := range []struct {
		on                           *site
		query, code, leftOut, letsIn string
	}{
		{old, "", "", "leaked", "scada shedding"},
		{old, "trust_tokens=*", "conflict", "", "scada shedding"},
		{old, "trust_tokens=leaked", "conflict", "", "scada shedding"},
		{fresh, "", "", "leaked scada shedding", ""},
		{fresh, "trust_tokens=scada,typo", "bad_token", "", ""},
		{fresh, "trust_tokens=scada&dry_run=true", "", "leaked shedding", ""},
		{fresh, "trust_tokens=scada", "", "leaked shedding", "scada"},
		{fresh, "trust_tokens=scada,shedding", "", "leaked", "scada shedding"},
		{whole, "trust_tokens=*", "", "", "leaked scada shedding"},
	} {
		var applied httpapi.Applied
		err := step.on.callServer(step.on.admin, 1, "PUT /v1/backup?"+step.query, backup, &applied)
		var letsIn []string
		for name, secret := range secrets {
			if step.on.callServer(step.on.connect(secret), 1, "GET /v1/status", "", nil) == nil {
				letsIn = append(letsIn, name)
			}
		}
		slices.Sort(letsIn)
		if codeOf(err) != step.code || strings.Join(applied.TokensLeftOut, " ") != step.leftOut || strings.Join(letsIn, " ") != step.letsIn {
			t.Errorf("%q gave %v, left out %v and lets in %v", step.query, err, applied.TokensLeftOut, letsIn)
		}
	}
	fresh.do(1, "PUT /v1/inventory", withMax(fresh.export(), "a", 20), nil)
	if err := fresh.callServer(fresh.admin, 1, "PUT /v1/backup?trust_tokens=*", backup, nil); codeOf(err) != "conflict" {
		t.Errorf("fetching a token after an edit gave %v", err)
	}
}

func TestRepeatedRevocationNamesTheServersThatMayLackIt(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, false)
	s.do(1, "POST /v1/tokens", `{"name":"scada"}`, nil)
	leader, down := s.status(1).Leader, s.follower()
	s.stops[down]()
	s.do(leader, "DELETE /v1/tokens/scada", "", nil)
	if err := s.callServer(s.admin, leader, "DELETE /v1/tokens/scada", "", nil); codeOf(err) != "not_found" || !strings.Contains(err.Error(), "not confirmed") {
		t.Errorf("got %v", err)
	}
}
