package server

import (
	"fmt"
	"strings"
	"testing"

	"halden.example/bracket/internal/server/admin"
)

func TestRestoreNamesWhatItLeavesAlone(t *testing.T) {
	s := newSite(t, 1, true)
	add := func(name string, n int) {
		s.do(1, "PUT /v1/questions/"+name, fmt.Sprintf(`{"query":"sum(load) > %d","deadline_ms":500,"every_ms":1000}`, n), nil)
		s.do(1, "POST /v1/tokens", fmt.Sprintf(`{"name":%q,"role":"reader","priority":"high","budget":%d}`, name, n), nil)
	}
	var backup, questions string
	restore := func(want string) {
		t.Helper()
		var a admin.Applied
		if s.do(1, "PUT /v1/backup", backup, &a); fmt.Sprint(a.QuestionsLeftAlone) != want || fmt.Sprint(a.TokensLeftAlone) != want {
			t.Errorf("left alone questions %v and tokens %v, want %s", a.QuestionsLeftAlone, a.TokensLeftAlone, want)
		}
	}
	add("same", 400)
	add("edited", 400)
	s.do(1, "GET /v1/backup", "", &backup)
	restore("{[] []}")

	s.do(1, "DELETE /v1/tokens/edited", "", nil)
	add("edited", 7777)
	add("added", 400)
	restore("{[edited] [added]}")
	if s.do(1, "GET /v1/questions", "", &questions); !strings.Contains(questions, ` 7777"`) || !strings.Contains(questions, `"added"`) {
		t.Errorf("the restore changed a question: %s", questions)
	}
}
