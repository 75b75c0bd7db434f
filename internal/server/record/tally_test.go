package record

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestManyClientsAreCountedInFull(t *testing.T) {
	const clients, rounds = 1000, 6
	records := night(clients * rounds)
	for i := range records {
		r := &records[i]
		r.Status, r.Client, r.Query, r.Cost = api.Refusal, fmt.Sprint("script-", i%clients), fmt.Sprint("sum(load) > ", i%clients), 1
	}
	var total Tally
	for half := range slices.Chunk(records, 3300) {
		part, _ := fill(t, t.TempDir(), 1<<18*3, half).Since(t.Context(), 0)
		total.Add(part)
	}
	s := total.Summary()
	if len(s.Refusals.Clients) != maxRanked || s.Refusals.Undercounted || s.Costs.Undercounted {
		t.Fatalf("%d clients are listed, and undercounted is %v and %v", len(s.Refusals.Clients), s.Refusals.Undercounted, s.Costs.Undercounted)
	}
	for i := range maxRanked {
		if client, question := s.Refusals.Clients[i], s.Costs.Questions[i]; client.Refusals != rounds || question.Probes != rounds {
			t.Fatalf("got %+v and %+v", client, question)
		}
	}
}

func TestEndlessNamesTakeBoundedRoomAndTheReportSaysSo(t *testing.T) {
	l, records := testtool.MustGet(Open(t.TempDir(), 1<<30)), night(6000)
	for i := range records {
		if records[i].Cost = 1; i%100 != 0 {
			records[i].Query = fmt.Sprint(strings.Repeat(" ", 4000), i)
		} else {
			records[i].Query = "sum(load)"
		}
	}
	for block := range slices.Chunk(records, 500) {
		testtool.Must(t, put(l, block))
	}
	if held := len(l.open.questions.byName); held*4000 > mostHeldBytes {
		t.Errorf("%d questions are held", held)
	}
	testtool.Must(t, l.closeSegment())
	s, _ := l.Since(t.Context(), 0)
	if c := s.Costs; !c.Undercounted || s.Refusals.Undercounted || c.All.Replies != 6000 || c.Questions[0] != (Cost{"sum(load)", 60, 60, 0}) {
		t.Errorf("undercounted is %v, of %+v, and the dearest is %.40v", c.Undercounted, c.All, c.Questions[0])
	}
}

func TestSensorsThatFailTogetherAreListed(t *testing.T) {
	var total Tally
	for i := range 500 {
		total.count([]Record{{Reply: Reply{Blockers: []string{fmt.Sprint(i)}}}, {Reply: Reply{Blockers: []string{"one", "other"}}}})
	}
	if sensors := total.Summary().Refusals.Sensors; len(sensors) != maxRanked || sensors[0].Alone != 1 || !slices.Contains(sensors, Count{"other", 500, 0}) {
		t.Errorf("got %v", sensors)
	}
}
