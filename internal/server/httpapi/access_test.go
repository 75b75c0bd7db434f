package httpapi

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestChangeBegunBeforeItsTokenWasRevokedIsNotMade(t *testing.T) {
	h, _ := newHandler(t, nil)
	h.IsSiteAdmin = func(secret string) bool { return secret == "first" }
	begun := make(chan struct{}, 4)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			r.Body = announcingBody{r.Body, begun}
		}
		h.ServeHTTP(w, r)
	}))
	defer server.Close()
	send := func(method, path, token string, body io.Reader, result any) int {
		request := httptest.NewRequestWithContext(t.Context(), method, server.URL+path, body)
		request.RequestURI = ""
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := server.Client().Do(request)
		if err != nil {
			t.Error(err)
			return 0
		}
		defer response.Body.Close()
		if err := json.NewDecoder(response.Body).Decode(result); err != nil {
			t.Error(err)
		}
		return response.StatusCode
	}
	var issued IssuedToken
	send("POST", "/v1/tokens", "first", strings.NewReader(`{"name":"leaver","role":"admin"}`), &issued)

	body, upload := io.Pipe()
	status := make(chan int)
	go func() { status <- send("PUT", "/v1/inventory", issued.Secret, body, new(any)) }()
	<-begun
	send("DELETE", "/v1/tokens/leaver", "first", nil, new(any))
	_, err := io.WriteString(upload, "id,quantity,min,max\nc,load,0,1\n")
	upload.CloseWithError(err)
	if got := <-status; got != http.StatusUnauthorized || h.Registry.State().InventoryVersion != 1 {
		t.Errorf("got status %d, and version %d", got, h.Registry.State().InventoryVersion)
	}
}

// announcingBody tells when a handler, having accepted the token, starts to read.
type announcingBody struct {
	io.ReadCloser
	begun chan struct{}
}

func (b announcingBody) Read(p []byte) (int, error) {
	select {
	case b.begun <- struct{}{}:
	default:
	}
	return b.ReadCloser.Read(p)
}
