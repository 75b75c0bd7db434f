package node

import (
	"testing"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestPeersNotesOfAQuestionTravelAndWaitAsOneAndAreNotResolvedByTheNode(t *testing.T) {
	const text = "sum(load) by (id)"
	g := newRig(t, 1)
	notes := make([]evidence.Asked, perStation)
	question := testtool.MustGet(query.NewCatalog(g.catalog.Inventory()).Resolve(text, false))
	for i := range notes {
		notes[i] = evidence.Asked{Query: text, Question: question, Set: int32(i), Width: 1, Deadline: time.Second}
	}
	g.servers[1].requests.Asked, notes = notes, nil
	g.lose = func(_, _ int, m *Message) bool {
		for _, run := range m.Beat.Runs {
			for _, entry := range run.Entries {
				if r := entry.Batch.Requests; r != nil {
					notes = r.Asked
				}
			}
		}
		return true
	}
	if g.pass(20 * rigTick); len(notes) != perStation || notes[0].Query != text || notes[1].Query != "" || notes[len(notes)-1].Query != "" {
		t.Fatalf("the notes are %+v", notes)
	}
	s := g.servers[0]
	if s.takeNotes(notes); g.catalog.Remembers(text, false) || len(s.unresolved) != 1 {
		t.Fatalf("%d questions wait", len(s.unresolved))
	}
	testtool.MustGet(g.catalog.Resolve(text, false))
	if s.resolveWaiting(); len(s.unresolved) > 0 {
		t.Error("the question still waits once it has been found")
	}
}
