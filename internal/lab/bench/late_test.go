package bench

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestLateRepliesAreKeptWithTheirTriesAndFreezes(t *testing.T) {
	port := testtool.Ports(t) // Nothing listens there.
	queries := []workload.Query{{Request: api.Request{Query: "sum(load)", DeadlineMs: 20_000}}}
	plain := testtool.MustGet(NewPlain([]string{fmt.Sprint("http://127.0.0.1:", port), fmt.Sprint("http://127.0.0.1:", port+1)}, "", "", queries))
	load := Load{Caller: plain, Queries: queries, Zero: time.Now(), Tries: true, Progress: io.Discard}
	unanswered, tries := load.ask(t.Context(), queries[0].Request)
	during := check.Freeze{From: 0, Until: time.Minute}
	r := Recording{
		Records: []check.Record{{Request: queries[0].Request, Reply: &api.Reply{Status: api.Answer}}, unanswered},
		Lags:    make([]time.Duration, 2), Tries: [][]Try{nil, tries}, Freezes: []check.Freeze{during, {From: time.Hour, Until: 2 * time.Hour}},
	}
	path := filepath.Join(t.TempDir(), "late")
	testtool.Must(t, r.WriteLate(path, 2))
	text, late := testtool.MustGet(os.ReadFile(path)), lateReply{Record: new(check.Record)}
	testtool.Must(t, json.Unmarshal(bytes.TrimSpace(text), &late))
	if late.Sender != 2 || len(late.Tries) != 2 || late.Tries[0].Server+late.Tries[1].Server != 3 || len(late.Freezes) != 1 || late.Freezes[0] != during {
		t.Errorf("the file has %s", text)
	}
}
