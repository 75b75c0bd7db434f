package httpapi

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/share"
	"halden.example/bracket/internal/testkit/testtool"
)

func feeders(n int) string {
	csv := []byte("id,quantity,min,max,feeder,station\n")
	for i := range n {
		csv = fmt.Appendf(csv, "a-meter-with-a-long-name-%d,load,0,1,%[1]d,s%d\n", i, i/500)
	}
	return string(csv)
}

func TestOneTokensDownloadsArePacedAndHoldNoOtherUp(t *testing.T) {
	h, _ := newHandlerOf(t, nil, feeders(5000))
	h.bulk.Limiter, h.IsSiteAdmin = share.NewLimiter(1, 1<<16), func(secret string) bool { return secret == "first" }
	var greedy admin.IssuedToken
	exchange(t, h, "POST /v1/tokens", `{"name":"greedy"}`, &greedy, "Authorization", "Bearer first")
	inVirtualTime(t, func(t *testing.T) {
		began := time.Now()
		download := func(secret string) int {
			w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/v1/inventory", nil)
			r.Header.Set("Authorization", "Bearer "+secret)
			if h.ServeHTTP(w, r); strings.Count(w.Body.String(), "\n") < 5000 {
				t.Errorf("got %.100s", w.Body)
			}
			return w.Body.Len()
		}
		var downloads sync.WaitGroup
		var bytes atomic.Int64
		for range 50 {
			downloads.Go(func() { bytes.Add(int64(download(greedy.Secret))) })
		}
		time.Sleep(10 * ms)
		download("first")
		other := time.Since(began)
		downloads.Wait()
		if all := time.Since(began); all < time.Duration(bytes.Load()/bulkPiece)*pieceCost || other > all/5 {
			t.Errorf("%d bytes took %v, and another token's download %v", bytes.Load(), all, other)
		}
	})
}

func TestAResponseThatIsSlowToMakeLeavesMostOfACore(t *testing.T) {
	h, _ := newHandler(t, nil)
	h.bulk.Limiter = share.NewLimiter(1.2, 1<<16)
	inVirtualTime(t, func(t *testing.T) {
		const pieces, each = 200, 5 * ms
		serve := h.bulky(streamed, func(w http.ResponseWriter, _ *http.Request, _ *registry.Token) error {
			for range pieces {
				time.Sleep(each)
				testtool.MustGet(w.Write(make([]byte, bulkPiece)))
			}
			return nil
		})
		began := time.Now()
		testtool.Must(t, serve(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil), local))
		if took := time.Since(began); took < 4*pieces*each {
			t.Errorf("%v of work was done in %v", pieces*each, took)
		}
	})
}

func TestOneTokenHasOnlyAFewVastResponsesInHand(t *testing.T) {
	h, _ := newHandler(t, nil)
	inVirtualTime(t, func(t *testing.T) {
		var requests sync.WaitGroup
		var served atomic.Int64
		freed := make(chan struct{})
		time.AfterFunc(2*roomWait, func() { close(freed) })
		for range 20 {
			requests.Go(func() {
				w := stuckWriter{httptest.NewRecorder(), freed}
				if h.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "http://localhost/v1/backup", nil)); w.Code == http.StatusOK {
					served.Add(1)
				}
			})
		}
		if requests.Wait(); served.Load() < 2 || served.Load() > 8 || h.bulk.Held() != 0 {
			t.Errorf("%d were served at once, and %d is still held", served.Load(), h.bulk.Held())
		}
	})
}

func TestScrapeIsPromptWhileOtherReadsHaveNoRoom(t *testing.T) {
	h, _ := newHandler(t, nil)
	h.Engine, h.bulk.Limiter = quietEngine{h.Engine}, share.NewLimiter(1, 0)
	if status := exchange(t, h, "GET /metrics", "", nil); status != http.StatusOK {
		t.Errorf("it got the status %d", status)
	}
}

// The page has the size and the pace of making of a site with as many alarms as it may have.
func TestLargestScrapeEndsInTime(t *testing.T) {
	h, _ := newHandler(t, nil)
	inVirtualTime(t, func(t *testing.T) {
		const megabytes, making = 140, 2 * time.Second
		piece := []byte(strings.Repeat(`bracket_question_holds{group="feeder",question="overload"} 1`+"\n", 1<<14))
		scrape := h.paced(forScrapes(share.ForCores(2)), gathered, compressed(func(w http.ResponseWriter, _ *http.Request, _ *registry.Token) error {
			for range megabytes {
				time.Sleep(making / megabytes)
				testtool.MustGet(w.Write(piece))
			}
			return nil
		}))
		r, began := httptest.NewRequest(http.MethodGet, "/", nil), time.Now()
		r.Header.Set("Accept-Encoding", "gzip")
		if testtool.Must(t, scrape(httptest.NewRecorder(), r, local)); time.Since(began) > 4*time.Second {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

func TestStandingQuestionsHaveABoundOnAllTheirGroups(t *testing.T) {
	h, _ := newHandlerOf(t, nil, feeders(1000))
	put := func(n, everyMs int, by string) int {
		return exchange(t, h, fmt.Sprint("PUT /v1/questions/q", n), fmt.Sprintf(`{"query":"max(load) %s > %d","every_ms":%d}`, by, n, everyMs), nil)
	}
	for n := range 100 {
		if status := put(n, 1000, "by (feeder)"); status != http.StatusOK {
			t.Fatalf("question %d has status %d", n, status)
		}
	}
	got := [...]int{put(100, 60_000, "by (feeder)"), put(0, 500, "by (feeder)"), put(0, 2000, "by (feeder)"), put(100, 1000, "")}
	if got != [...]int{400, 400, 200, 200} {
		t.Errorf("one more, one sooner, one later and one without groups have the statuses %v", got)
	}
}

func TestQuestionGaugesAreStreamedWithTheirGroupsAsText(t *testing.T) {
	const odd = "a \"b\" \\ c\n"
	reply := &api.Reply{Groups: []api.Group{{Value: odd, Low: 0.1, High: 2}}}
	statuses := []api.StandingStatus{{Standing: api.Standing{Name: "q"}, Reply: reply, Parts: []api.Part{{Group: odd, State: api.StateHolds}, {Group: "gone", State: api.StateUnknown}}}}
	page, writer := io.Pipe()
	go func() { _ = writer.CloseWithError(writeQuestionGauges(bufio.NewWriter(writer), statuses)) }()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families := testtool.MustGet(parser.TextToMetricFamilies(page))
	for name, want := range map[string]string{"low": "0.1 -Inf", "high": "2 +Inf", "answered": "1 0", "yes": "1 NaN", "holds": "1 NaN"} {
		series := families["bracket_question_"+name].GetMetric()
		if got := fmt.Sprint(series[0].GetGauge().GetValue(), series[1].GetGauge().GetValue()); got != want || series[0].GetLabel()[0].GetValue() != odd {
			t.Errorf("%s: %v", name, series)
		}
	}
}

func TestQuestionGaugesShowTheReachableSensors(t *testing.T) {
	reply := &api.Reply{Groups: []api.Group{
		{Status: api.Answer, Verdict: api.Yes, Low: 200, High: 201, Sensors: 3},
		{Status: api.Refusal, High: 222, Sensors: 3, Unreachable: 1, Reachable: &api.Reachable{Sensors: 2, Low: 221, High: 222, Verdict: api.No}},
		{Status: api.Refusal, High: 300, Sensors: 3, Unreachable: 3},
	}}
	var page strings.Builder
	testtool.Must(t, writeQuestionGauges(bufio.NewWriter(&page), []api.StandingStatus{{Reply: reply, Parts: []api.Part{{Group: "a"}, {Group: "b"}, {Group: "c"}, {Group: "gone"}}}}))
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families := testtool.MustGet(parser.TextToMetricFamilies(strings.NewReader(page.String())))
	for name, want := range map[string]string{
		"reachable_low": "[200 221 -Inf -Inf]", "reachable_high": "[201 222 +Inf +Inf]", "reachable_yes": "[1 0 NaN NaN]", "unreachable": "[0 1 3 NaN]",
	} {
		var got []float64
		for _, series := range families["bracket_question_"+name].GetMetric() {
			got = append(got, series.GetGauge().GetValue())
		}
		if fmt.Sprint(got) != want {
			t.Errorf("%s is %v, want %s", name, got, want)
		}
	}
}
