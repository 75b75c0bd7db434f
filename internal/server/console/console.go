// Package console serves the web console: plain files that use only the public HTTP API.
package console

import (
	"embed"
	"io/fs"
	"net/http"
	"path"
)

//go:embed static
var files embed.FS

// policy lets the page load nothing from outside, and makes the browser refuse to parse any string as HTML.
// The page may ask other servers only whether they are ready.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self' *:*/readyz; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

func fileAt(urlPath string) string { return path.Join("static", path.Clean("/"+urlPath)) }

// Has reports whether there is a page or a file at that path.
func Has(urlPath string) bool {
	_, err := fs.Stat(files, fileAt(urlPath))
	return err == nil
}

// Handler serves the console from the root. The files hold no data, so they need no token.
func Handler() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-cache")
		// The files are small, so ranges and conditions are ignored.
		http.ServeFileFS(w, &http.Request{Method: r.Method, URL: r.URL}, files, fileAt(r.URL.Path))
	})
}
