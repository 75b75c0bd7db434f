package span_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/clock"
)

func siteWithVoltages() *site {
	s := &site{Rand: rand.New(rand.NewPCG(1, 0)), now: clock.Time(time.Second), truth: map[string]workload.Series{}, due: map[clock.Time][]func(){}}
	rows := "id,station,quantity,min,max,number:kv\n"
	for i, kv := range []string{"0.4", "11", "0.4", "11"} {
		s.truth[fmt.Sprint("m", i)] = workload.Series{Values: slices.Repeat([]float64{10}, 10)}
		rows += fmt.Sprintf("m%d,s%d,load,0,100,%s\n", i, i/2, kv)
	}
	s.start(rows, map[string]uint64{"s0": 1, "s1": 2}, 2)
	return s
}

// An older release takes other sensors for kv!="0.40", and sends no Respelt.
func TestReleasesThatTakeOtherSensorsDoNotAddThemUp(t *testing.T) {
	for name, older := range map[string]func(*deal.Message){
		"neither": func(*deal.Message) {},
		"coordinator": func(m *deal.Message) {
			if m.Open != nil {
				m.Open.Respelt = false
			}
		},
		"replica": func(m *deal.Message) {
			if m.Report != nil {
				m.Report.Respelt = false
			}
		},
	} {
		for text, agreed := range map[string]bool{
			`sum(load{kv!="0.4"})`: true, `sum(load{kv!="0.40"})`: false, "sum(load{kv=~`11\\.0|33`})": false, `sum(load{kv!="0.40",station="s0"})`: false,
		} {
			s := siteWithVoltages()
			s.tap = older
			outside := 1
			for slices.Contains(s.serversOf(1), outside) {
				outside++
			}
			s.ask(outside, api.Request{Query: text, Accuracy: api.Within(5), DeadlineMs: 2000}, 0)
			s.pass(2200 * time.Millisecond)
			if c := s.calls[0]; c.reply == nil || (c.reply.Status == api.Answer) != (agreed || name == "neither") {
				t.Errorf("with %s older, %v", name, c)
			}
		}
	}
}

func TestReplicaHandsBackARespeltQueryThatAnOlderServerPassedOn(t *testing.T) {
	s := siteWithVoltages()
	m := s.partitions[1].members[0]
	for i, number := range []string{"0.4", "0.40"} {
		var last *deal.Reply
		ask := &deal.Ask{Request: api.Request{Query: `sum(load{kv!="` + number + `"})`, Accuracy: api.Within(5), DeadlineMs: 1000}, Left: time.Second}
		m.node.FromFront(m.clock(), m.clock(), &deal.Message{Round: deal.Round{Number: uint64(i)}, Era: m.node.Era(), Ask: ask}, nil, func(a *deal.Message) { last = a.Reply })
		if s.pass(1200 * time.Millisecond); (last.Reply == nil) != (number == "0.40") {
			t.Errorf("%s got %+v", number, last)
		}
	}
}
