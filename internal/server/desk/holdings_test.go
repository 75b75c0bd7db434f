package desk

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/server/desk/timetable"
	"halden.example/bracket/internal/server/share"
	"halden.example/bracket/internal/testkit/testtool"
)

func largeCatalog() *query.Catalog {
	var file strings.Builder
	file.WriteString("id,station,quantity,min,max,number:rating,number:floor\n")
	for i := range 20_000 {
		fmt.Fprintf(&file, "s%d,st%d,load,0,100,%d,%d\n", i, i/100, 50+i%40, i%7)
	}
	return query.NewCatalog(testtool.MustGet(sheet.Read(strings.NewReader(file.String()))))
}

func TestWaitingQuestionsAreChargedOnceByTheirBytes(t *testing.T) {
	const memory, sent = 1 << 10, 200
	catalog := largeCatalog()
	for form, most := range map[string]int{
		"count(load > 1.%d1 * rating or < floor)": 16, `count(load{id!="s%d"} > 1)`: 60, "count(load > 1.%d1)": sent, "count(load > rating or < floor)": sent,
	} {
		host, _ := soundHost()
		limiter := share.NewLimiter(1000, memory)
		d, now := New(host, limiter), clock.Time(1)
		var all []*Query
		ask := func(owner string, i int) {
			q := &Query{Request: api.Request{DeadlineMs: 60_000}, Owner: owner, Rank: -1, Sent: now, Received: now, Settled: func() {}}
			d.Admit(now, q, 1)
			d.Begin(now, q, testtool.MustGet(catalog.Resolve(strings.Replace(form, "%d", fmt.Sprint(i), 1), false)))
			all = append(all, q)
		}
		for i := range sent {
			ask("greedy", i)
		}
		admitted := len(host.asked)
		if ask("quiet", sent); admitted > most || most == sent && admitted < sent || len(host.asked) == admitted {
			t.Errorf("%s: %d were admitted, and then %d of another caller's", form, admitted, len(host.asked)-admitted)
		}
		for _, q := range all {
			d.Finish(now, q)
		}
		if limiter.Held() != 0 {
			t.Errorf("%s: %d units of memory are never released", form, limiter.Held())
		}
	}
}

func TestLongRankingLeavesItsCallerTimeToReadIt(t *testing.T) {
	times := timetable.For(&api.Request{DeadlineMs: 2000}, testtool.MustGet(largeCatalog().Resolve("topk(100, load) by (station)", false)))
	if back := times.Deadline - times.GiveUp; back < 20_000*7*time.Microsecond {
		t.Errorf("20,000 ranked sensors have %v for the way back", back)
	}
}
