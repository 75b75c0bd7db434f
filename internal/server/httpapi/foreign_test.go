package httpapi

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"halden.example/bracket/api"
)

func TestEveryStatusButSuccessComesAsJSON(t *testing.T) {
	h, _ := newHandler(t, nil)
	for _, c := range []struct{ path, header, code string }{
		{"/debug/pprof/nope", "", "not_found"},
		{"/debug/pprof/heap?seconds=x", "", "bad_request"},
		{"/debug/pprof", "", "moved"},
		{"/v1//status", "", "moved"},
		{"/index.html", "", "moved"},
		{"/nothing", "", "not_found"},
		{"/debug/pprof/heap", "", ""},
		{"/", "Range: bytes=9999999-", ""},
		{"/", "Range: bytes=1-2", ""},
		{"/", `If-Match: "x"`, ""},
		{"/", "If-None-Match: *", ""},
	} {
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "http://localhost"+c.path, nil)
		if name, value, has := strings.Cut(c.header, ": "); has {
			r.Header.Set(name, value)
		}
		h.ServeHTTP(w, r)
		var failure api.Error
		if w.Code != http.StatusOK && (json.Unmarshal(w.Body.Bytes(), &failure) != nil || failure.Message == "") ||
			failure.Code != c.code || (c.code == "moved") != (w.Header().Get("Location") != "") {
			t.Errorf("%+v gave %d, %.80q", c, w.Code, w.Body)
		}
	}
}
