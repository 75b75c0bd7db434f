package creds

import (
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

func TestOnlyTheSitesServersMakeStatements(t *testing.T) {
	site, statement := newSite(t), []byte("change 7")
	checkedAs := func(signer *Identity, shown []byte) error {
		signature, certificate, err := signer.SignStatement(statement)
		testtool.Must(t, err)
		return open(t, site, "server-2").CheckStatement(shown, signature, certificate)
	}
	server := open(t, site, "server-1")
	testtool.Must(t, checkedAs(server, statement))
	wantError(t, checkedAs(server, []byte("change 8")), "verification failure")
	wantError(t, checkedAs(open(t, site, "north"), statement), "is no server")
	wantError(t, checkedAs(open(t, newSite(t), "server-1"), statement), "not of this site")
	testtool.Must(t, site.Revoke("server-1"))
	wantError(t, checkedAs(server, statement), "is revoked")
}
