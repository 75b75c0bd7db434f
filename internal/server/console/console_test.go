package console

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestServesItsFilesUnderThePolicy(t *testing.T) {
	for path, kind := range map[string]string{"/": "text/html", "/main.js": "javascript", "/console.css": "text/css"} {
		response := httptest.NewRecorder()
		Handler().ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
		header := response.Header()
		if response.Code != http.StatusOK || !strings.Contains(header.Get("Content-Type"), kind) ||
			!strings.HasPrefix(header.Get("Content-Security-Policy"), "default-src 'none'") {
			t.Errorf("%s gave %d with %v", path, response.Code, header)
		}
	}
}
