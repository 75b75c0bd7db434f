package costs

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/server/record"
	"halden.example/bracket/internal/testkit/testtool"
)

const sensors = `id,station,quantity,min,max
a,north,heat,0,100
b,north,load,0,100
c,south,load,0,100
d,west,wind,0,100
`

// Sensors a, b, c and d push for 20, 10, 30 and 1000, and the stations vouch for 6, 3 and 1000.
func spending() Spending {
	catalog := query.NewCatalog(testtool.MustGet(sheet.Read(strings.NewReader(sensors))))
	return Spending{Catalog: catalog, Pushes: []float32{20, 10, 30, 1000}, Stations: []float32{6, 3, 1000}}
}

func asked(text string, accuracy float64) record.Record {
	return record.Of(&api.Request{Query: text, Accuracy: api.Within(accuracy)}, &api.Reply{InstantMs: 1})
}

func wantShares(t *testing.T, records []record.Record, want ...float64) {
	t.Helper()
	for i, r := range records {
		if math.Abs(r.SharedCost-want[i]) > want[i]/100 {
			t.Errorf("reply %d, to %s, is charged %v, want %v", i, r.Query, r.SharedCost, want[i])
		}
	}
}

func TestPushesGoByTightnessAndVouchesByReplies(t *testing.T) {
	records := []record.Record{asked("sum(load)", 1), asked("avg(load)", 1.5), asked("max(heat)", 5), asked("max(wind)", 100)}
	new(Accounts).Charge(spending(), records)
	wantShares(t, records, 30+2+1.5, 10+2+1.5, 20+2, 0)
}

func TestTheServersChargesAddUp(t *testing.T) {
	var one, two Accounts
	var first, second []record.Record
	spent := spending()
	for range 20 {
		first, second = []record.Record{asked("sum(load)", 1), asked("sum(load)", 1)}, []record.Record{asked("sum(load)", 1), asked("max(heat)", 5)}
		two.Hear(UsesOf(spent.Catalog, first))
		one.Hear(UsesOf(spent.Catalog, second))
		one.Charge(spent, first)
		two.Charge(spent, second)
		const load = (40 + 4.5 + 3) / 3.0
		wantShares(t, first, load, load)
		wantShares(t, second, load, 20+1.5)
	}
}

func TestARareQuestionPaysForTheTimeBetweenItsReplies(t *testing.T) {
	var accounts Accounts
	spent, records := spending(), []record.Record{asked("max(heat)", 5)}
	accounts.Charge(spent, records)
	for range 4 {
		accounts.Charge(spent, nil)
	}
	accounts.Charge(spent, records)
	wantShares(t, records, 5*26)
	for range 30 {
		accounts.Charge(spent, nil)
	}
	if len(accounts.byKey) > 0 {
		t.Error("a question that is no longer asked is still charged")
	}
}

func TestEndlessQuestionsTakeBoundedRoomAndCrowdNoneOut(t *testing.T) {
	var asker, hearer, stopped Accounts
	spent, padding := spending(), strings.Repeat(" ", 4000)
	for block := range 4 {
		records := []record.Record{asked("max(heat)", 5)}
		for i := range 3000 {
			records = append(records, asked(fmt.Sprint("sum(wind) >", padding, 3000*block+i), 0))
		}
		uses := UsesOf(spent.Catalog, records)
		asker.Charge(spent, records)
		wantShares(t, records[:1], 26)
		hearer.Hear(uses)
		hearer.Charge(spent, nil)
		stopped.Hear(uses)
		stopped.Hear(uses)
	}
	for _, a := range []*Accounts{&asker, &hearer} {
		if len(a.byKey)*len(padding) > mostBytes {
			t.Errorf("%d accounts are kept", len(a.byKey))
		}
	}
	if len(stopped.heard) > 4 {
		t.Errorf("%d messages wait", len(stopped.heard))
	}
}
