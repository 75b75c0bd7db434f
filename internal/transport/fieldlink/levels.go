package fieldlink

import (
	"cmp"
	"maps"
	"slices"

	"halden.example/bracket/internal/model/wire"
)

// maxNamedLinks is enough to start looking for the processes that have yet to be upgraded.
const maxNamedLinks = 5

// LinksAtLevel is a server's links to the processes that can work up to one level.
type LinksAtLevel struct {
	Highest uint32 `json:"highest_level"`
	Links   int    `json:"links"`
	// From has the addresses of a few.
	From []string `json:"from"`
}

// Levels gives those of each server that is linked.
func (l *Links) Levels() (all []wire.Levels) {
	for server := range l.streams {
		if s := l.streams[server].Load(); s != nil {
			all = append(all, s.levels)
		}
	}
	return all
}

// ByLevel counts the open links, lowest level first.
func (h *Hub) ByLevel() []LinksAtLevel {
	at := map[uint32]LinksAtLevel{}
	for _, value := range h.links.Range {
		l := value.(*link)
		group := at[l.theirs.Levels.Highest]
		if group.Highest, group.Links = l.theirs.Levels.Highest, group.Links+1; group.Links <= maxNamedLinks {
			group.From = append(group.From, l.conn.RemoteAddr().String())
		}
		at[group.Highest] = group
	}
	return slices.SortedFunc(maps.Values(at), func(a, b LinksAtLevel) int { return cmp.Compare(a.Highest, b.Highest) })
}
