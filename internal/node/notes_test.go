package node

import (
	"testing"
	"time"

	"halden.example/bracket/internal/evidence"
	"halden.example/bracket/internal/lab/testtool"
)

func TestPeersNotesOfAQuestionTravelAndWaitAsOneAndAreNotResolvedByTheNode(t *testing.T) {
	const text = "sum(load) by (id)"
	g := newRig(t, 1)
	notes := make([]evidence.Asked, perStation)
	for i := range notes {
		notes[i] = evidence.Asked{Query: text, Set: int32(i), Width: 1, Deadline: time.Second}
	}
	if abridge(notes); notes[0].Query != text || notes[1].Query != "" || notes[len(notes)-1].Query != "" {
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
