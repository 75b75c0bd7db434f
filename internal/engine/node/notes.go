package node

import (
	"slices"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
)

// The notes that wait for their questions are bounded. Losing one only costs money.
const maxUnresolved, maxUnresolvedNotes = 256, 1 << 15

// unresolved is other servers' notes of one question that the catalog has yet to find.
type unresolved struct {
	notes []evidence.Asked
	at    clock.Time
}

// abridge leaves out the text of each note that has the same as the one before. A grouped question has one for each group.
func abridge(notes []evidence.Asked) {
	for i := len(notes) - 1; i > 0; i-- {
		if notes[i].Query == notes[i-1].Query && notes[i].SkipOutOfService == notes[i-1].SkipOutOfService {
			notes[i].Query = ""
		}
	}
}

// takeNotes takes a peer's abridged notes. This goroutine only reads the catalog's memory, since finding a question's
// sensors can take seconds.
func (n *Node) takeNotes(notes []evidence.Asked) {
	room := maxUnresolvedNotes
	for _, u := range n.unresolved {
		room -= len(u.notes)
	}
	for len(notes) > 0 {
		end := 1
		for end < len(notes) && notes[end].Query == "" {
			end++
		}
		u := unresolved{notes[:end], n.now}
		if notes = notes[end:]; !n.resolve(u) && len(n.unresolved) < maxUnresolved && end <= room {
			n.unresolved, room = append(n.unresolved, u), room-end
			n.Out.Resolve(n.Grid, u.notes[0].Query, u.notes[0].SkipOutOfService)
		}
	}
	n.resolveWaiting()
}

// resolve notes a peer's demand if the catalog remembers its question.
func (n *Node) resolve(u unresolved) bool {
	first := &u.notes[0]
	question := n.Grid.Catalog.Remembered(first.Query, first.SkipOutOfService)
	if question == nil {
		return false
	}
	for _, asked := range u.notes {
		asked.Query, asked.Question = first.Query, question
		n.noteDemand(asked)
	}
	return true
}

func (n *Node) resolveWaiting() {
	n.unresolved = slices.DeleteFunc(n.unresolved, func(u unresolved) bool { return n.now.Sub(u.at) > requestLife || n.resolve(u) })
}
