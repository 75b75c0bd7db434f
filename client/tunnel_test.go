package client

import (
	"net/http"
	"strings"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

func TestOnlyServersThatNeedTheCompanysProxyGoThroughIt(t *testing.T) {
	t.Setenv("HTTPS_PROXY", "127.0.0.1:3128")
	t.Setenv("NO_PROXY", ".control.test,192.0.2.0/24")
	found, err := tunnelsTo([]string{"https://a.control.test:7400", "https://192.0.2.1:7400", "https://localhost:7400", "http://plain.test", "https://far.test"})
	if err != nil || len(found) != 1 || found["far.test:443"] == nil {
		t.Errorf("got %v, %v", found, err)
	}
}

func TestTroubleWithTheCompanysProxyIsNamed(t *testing.T) {
	config := Config{Servers: []string{"far.test:7400"}}
	t.Setenv("NO_PROXY", "other.test")
	t.Setenv("HTTPS_PROXY", "socks5://127.0.0.1")
	if _, err := New(config); err == nil || !strings.Contains(err.Error(), "HTTPS_PROXY must begin with http://") {
		t.Errorf("with SOCKS, got %v", err)
	}
	t.Setenv("HTTPS_PROXY", strings.Replace(testtool.CompanyProxy(t), "ann", "bob", 1))
	_, err := connect(t, config).Call(t.Context(), http.MethodPut, "/v1/level", nil)
	if !hadNoEffect(err) || !strings.Contains(err.Error(), "407") || strings.Contains(err.Error(), "s%40me") {
		t.Errorf("with a wrong password, got %v", err)
	}
}
