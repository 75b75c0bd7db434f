package httpapi

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/server/share"
)

// planningEngine takes 15 µs over each of a script's queries and 8 ms more over a new selector, one at a time. It answers all else at once.
type planningEngine struct {
	*stuckEngine
	queries  *Queries
	planning chan struct{}
}

func (e *planningEngine) Ask(ticket uint64, ask node.Ask) bool {
	go func() {
		if ask.Request.Client == "script" && !ask.Request.Explain {
			e.planning <- struct{}{}
			if time.Sleep(15 * time.Microsecond); strings.Contains(ask.Request.Query, "!=") {
				time.Sleep(8 * ms)
			}
			<-e.planning
		}
		e.queries.Reply(ticket, &api.Reply{Status: api.Answer})
	}()
	return true
}

func TestHeavyClientIsShedAndOthersAreNot(t *testing.T) {
	var fleet strings.Builder
	fleet.WriteString("id,station,quantity,min,max\n")
	for i := range 5000 {
		fmt.Fprintf(&fleet, "s%d,st%d,load,0,10\n", i, i/100)
	}
	const ask = `{"query":"sum(load)","accuracy":1,"deadline_ms":200,"client":%q%s}`
	for name, heavy := range map[string]struct{ path, body string }{
		"a flood on a stream":         {"/v1/stream", strings.Repeat("1 0 "+fmt.Sprintf(ask, "script", "")+"\n", 1000)},
		"new selectors":               {"/v1/query", strings.Replace(fmt.Sprintf(ask, "script", ""), "load", `load{id!=\"sNUMBER\"}`, 1)},
		"explanations":                {"/v1/query", fmt.Sprintf(ask, "script", `,"explain":true`)},
		"the desk's own explanations": {"/v1/query", fmt.Sprintf(ask, "desk", `,"explain":true`)},
	} {
		h, engine := newHandlerOf(t, nil, fleet.String())
		inVirtualTime(t, func(t *testing.T) {
			h.Engine = &planningEngine{engine, h.Queries, make(chan struct{}, 1)}
			h.limitBy(share.NewLimiter(1, 1<<16))
			serve(t.Context(), h, http.MethodPost, "/v1/query", fmt.Sprintf(ask, "desk", ""))
			var clients sync.WaitGroup
			heavyReplies := make([]string, 100)
			for i := range heavyReplies {
				clients.Go(func() {
					heavyReplies[i] = serve(t.Context(), h, http.MethodPost, heavy.path, strings.Replace(heavy.body, "NUMBER", fmt.Sprint(i), 1))
				})
				time.Sleep(2 * ms)
				began := time.Now()
				if reply := serve(t.Context(), h, http.MethodPost, "/v1/query", fmt.Sprintf(ask, "desk", "")); !strings.Contains(reply, `"answer"`) || time.Since(began) > 0 {
					t.Fatalf("beside %s, the desk got %s after %v", name, reply, time.Since(began))
				}
			}
			clients.Wait()
			if all := strings.Join(heavyReplies, ""); !strings.Contains(all, `"answer"`) || !strings.Contains(all, `"overloaded"`) {
				t.Errorf("%s were not partly answered and partly shed", name)
			}
			time.Sleep(300 * ms)
			if after := serve(t.Context(), h, http.MethodPost, heavy.path, strings.Replace(heavy.body, "NUMBER", "999", 1)); !strings.Contains(after, `"answer"`) || strings.Contains(after, `"overloaded"`) || h.Busy() {
				t.Errorf("after %s had ended, the overload went on", name)
			}
		})
	}
}

func TestFloodOfNewTextsIsShedUnread(t *testing.T) {
	const lines, read = 1000, int(examineBurst/examineEvery) + 1
	h, engine := newHandler(t, nil)
	h.limitBy(share.NewLimiter(1, 0))
	var body strings.Builder
	for i := range lines {
		fmt.Fprintf(&body, `1 0 {"query":"count(load > 0.%d1)","accuracy":1,"deadline_ms":200}`+"\n", i)
	}
	body.WriteString(`2 0 {"query":"sum(load) > 5","deadline_ms":200}` + "\n")
	inVirtualTime(t, func(t *testing.T) {
		said := serve(t.Context(), h, http.MethodPost, "/v1/stream", body.String())
		if limits, widest := strings.Count(said, `"overloaded","low":0,"high":2,`), strings.Count(said, `"high":1.79`); limits != read || widest != lines+1-read {
			t.Errorf("%d had the limits, and %d no bounds", limits, widest)
		}
		if strings.Count(said, `"verdict":"unknown"`) != 1 || engine.catalog.Remembers(fmt.Sprintf("count(load > 0.%d1)", lines-1), false) {
			t.Error("the decision has no verdict, or the last count was read")
		}
	})
	if kept, _ := h.Record.Since(t.Context(), 0); kept.Refusals.Refusals != lines+1 {
		t.Errorf("the record has %+v", kept)
	}
}
