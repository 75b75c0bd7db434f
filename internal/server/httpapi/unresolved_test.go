package httpapi

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"halden.example/bracket/internal/server/share"
)

func TestSelectorThatIsNotLookedUpGetsARefusal(t *testing.T) {
	csv := []byte("id,station,quantity,min,max\n")
	for i := range 30000 {
		csv = fmt.Appendf(csv, "s%d,st%d,load,0,10\n", i, i/50)
	}
	h, _ := newHandlerOf(t, nil, string(csv))
	h.Resolver.Limiter = share.NewLimiter(1, 0)
	for _, room := range []int{0, 64} {
		limiter := share.NewLimiter(1, room)
		h.limitBy(limiter)
		for request, wanted := range map[string][]string{
			`{"query":"sum(load{station!=\"st7\"})","accuracy":1,"deadline_ms":200}`: {`"overloaded"`, "e+308"},
			`{"query":"sum(load{station!=\"st7\"}) > 5","deadline_ms":200}`:          {`"overloaded"`, "e+308", `"unknown"`},
			`{"query":"sum(load{station!=\"st7\"})","deadline_ms":200}`:              {"bad_accuracy"},
		} {
			for path, body := range map[string]string{"query": request, "stream": "1 0 " + request + "\n"} {
				inVirtualTime(t, func(t *testing.T) {
					w := patientRecorder{httptest.NewRecorder()}
					h.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "http://localhost/v1/"+path, strings.NewReader(body)))
					for _, want := range wanted {
						if !strings.Contains(w.Body.String(), want) || limiter.Held() > 0 {
							t.Errorf("%s by %s with room for %d: %s, and %d is still held", request, path, room, w.Body, limiter.Held())
						}
					}
				})
			}
		}
	}
}
