package server

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/httpapi"
)

func (s *site) issue(token string) operator {
	var issued admin.IssuedToken
	s.do(1, "POST /v1/tokens", token, &issued)
	return operator{s, s.connect(issued.Secret)}
}

type attempt struct {
	who              operator
	line, body, code string
}

func (s *site) try(t *testing.T, attempts ...attempt) {
	t.Helper()
	for _, a := range attempts {
		if err := s.callServer(a.who.client, len(s.configs), a.line, a.body, nil); (err == nil) != (a.code == "") || err != nil && codeOf(err) != a.code {
			t.Errorf("%s %q gave %v, want code %q", a.line, a.body, err, a.code)
		}
	}
}

func TestOperatorChangesOnlyTheSensorsInItsScope(t *testing.T) {
	s := newSite(t, 3, true)
	s.do(1, "PATCH /v1/inventory", "id,region\na,north\nb,south\nc,north\n", nil)
	ann := s.issue(`{"name":"ann","role":"operator","scope":"{region=\"north\"}"}`)
	head, before := operator{s, s.admin}, s.export()
	s.try(t,
		attempt{ann, "PUT /v1/out-of-service/b", `{"reason":"flooded"}`, "forbidden"},
		attempt{ann, "DELETE /v1/out-of-service/b", "", "forbidden"},
		attempt{ann, "PATCH /v1/inventory", "id,feeder\na,7\nb,7\n", "forbidden"},
		attempt{ann, "PATCH /v1/inventory", "id,out_of_service\nb,flooded\n", "forbidden"},
		attempt{ann, "PATCH /v1/inventory", "id,region\nb,north\n", "forbidden"},
		attempt{ann, "PATCH /v1/inventory", "id,region\na,south\n", "forbidden"},
		attempt{ann, "PATCH /v1/inventory", "id,region\na,south\nc,south\n", "forbidden"},
		attempt{head, "POST /v1/tokens", `{"name":"x","role":"admin","scope":"{region=\"north\"}"}`, "bad_token"},
		attempt{head, "POST /v1/tokens", `{"name":"x","role":"operator","scope":"{region=\"nort\"}"}`, "bad_token"},
		attempt{head, "POST /v1/tokens", `{"name":"x","role":"operator","scope":"{area=\"north\"}"}`, "bad_token"},
		attempt{head, "POST /v1/tokens", `{"name":"x","role":"operator","scope":"{}"}`, "bad_token"},
		attempt{head, "POST /v1/tokens", `{"name":"x","role":"operator","scope":"{region=\"north\"} or {}"}`, "bad_token"},
	)
	if after := s.export(); after != before {
		t.Errorf("refused changes made\n%s into\n%s", before, after)
	}
	s.try(t,
		attempt{ann, "PATCH /v1/inventory", "id,feeder,region\na,7,north\n", ""},
		attempt{ann, "PUT /v1/out-of-service/c", `{"reason":"flooded"}`, ""},
	)
	if got := s.export(); !strings.Contains(got, "flooded") || !strings.Contains(got, "7,north") {
		t.Errorf("got\n%s", got)
	}
}

func TestExpiredTokenIsRefusedAndItsNameIsFree(t *testing.T) {
	s := newSite(t, 3, true)
	day, night := s.issue(`{"name":"day","expires_in_ms":43200000}`), s.issue(`{"name":"night","expires_in_ms":1}`)
	time.Sleep(2 * time.Millisecond)
	if err := s.callServer(night.client, 2, "GET /v1/status", "", nil); codeOf(err) != "unauthorized" || !strings.Contains(err.Error(), "night expired at") {
		t.Errorf("got %v", err)
	}
	head, renewed := operator{s, s.admin}, s.issue(`{"name":"night"}`)
	s.try(t,
		attempt{day, "GET /v1/status", "", ""},
		attempt{renewed, "GET /v1/status", "", ""},
		attempt{night, "GET /v1/status", "", "unauthorized"},
		attempt{head, "POST /v1/tokens", `{"name":"day"}`, "bad_token"},
		attempt{head, "POST /v1/tokens", `{"name":"x","expires_in_ms":0}`, "bad_token"},
		attempt{head, "POST /v1/tokens", `{"name":"x","expires_in_ms":9223372036854775807}`, "bad_token"},
	)
	var list httpapi.TokenList
	if s.do(1, "GET /v1/tokens", "", &list); len(list.Tokens) != 2 || list.Tokens[0].ExpiresAtMs < time.Now().Add(11*time.Hour).UnixMilli() {
		t.Errorf("got %+v", list)
	}
}

func TestOperatorKeepsOnlyItsOwnQuestions(t *testing.T) {
	s := newSite(t, 3, true)
	head, ann, bo := operator{s, s.admin}, s.issue(`{"name":"ann","role":"operator"}`), s.issue(`{"name":"bo","role":"operator"}`)
	const ask = `{"query":"sum(load)","accuracy":1`
	s.try(t,
		attempt{head, "PUT /v1/questions/site", ask + "}", ""},
		attempt{ann, "PUT /v1/questions/q0", ask + "}", ""},
		attempt{ann, "PUT /v1/questions/site", ask + "}", "forbidden"},
		attempt{ann, "DELETE /v1/questions/site", "", "forbidden"},
		attempt{bo, "PUT /v1/questions/q0", ask + "}", "forbidden"},
		attempt{bo, "DELETE /v1/questions/q0", "", "forbidden"},
		attempt{bo, "PUT /v1/questions/gift", ask + `,"owner":"ann"}`, "forbidden"},
		attempt{bo, "PUT /v1/questions/quick", ask + `,"every_ms":100}`, "forbidden"},
		attempt{s.issue(`{"name":"wall"}`), "PUT /v1/questions/wall", ask + "}", "forbidden"},
		attempt{s.issue(`{"name":"thrifty","role":"operator","budget":5}`), "PUT /v1/questions/dear", ask + "}", "forbidden"},
	)
	for i := range 20 {
		s.try(t, attempt{ann, fmt.Sprint("PUT /v1/questions/q", i), ask + `,"every_ms":5000}`, ""})
	}
	s.try(t,
		attempt{ann, "PUT /v1/questions/q20", ask + "}", "forbidden"},
		attempt{ann, "PUT /v1/questions/q3", ask + "}", ""},
		attempt{ann, "DELETE /v1/questions/q1", "", ""},
		attempt{head, "DELETE /v1/questions/q2", "", ""},
	)
	var got api.StandingStatus
	if s.do(1, "GET /v1/questions/q0", "", &got); got.Owner != "ann" || got.EveryMs != 5000 {
		t.Errorf("got %+v", got)
	}
}
