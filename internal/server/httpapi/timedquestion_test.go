package httpapi

import (
	"net/http"
	"strings"
	"testing"

	"halden.example/bracket/api"
)

// A server of the last release would not see the field, and so would give the question another digest.
func TestStandingQuestionCannotBeTimed(t *testing.T) {
	h, _ := newHandler(t, nil)
	var refused api.Error
	status := exchange(t, h, "PUT /v1/questions/q", `{"query":"sum(load) > 1","timed":true}`, &refused)
	if status != http.StatusBadRequest || !strings.Contains(refused.Message, "timed") {
		t.Errorf("got status %d, and %+v", status, refused)
	}
}
