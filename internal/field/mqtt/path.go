package mqtt

import (
	"slices"
	"strings"
)

// step is one document on the way to a field.
type step struct {
	*document
	// placed says that it was reached only by a number, as the third of a list is.
	placed bool
	// chosen says that it was picked from a list by one of its members.
	chosen bool
	// left is how much of the path follows a chosen one.
	left int
}

// trail leads from a payload to a field.
type trail []step

func (t trail) end() *document { return t[len(t)-1].document }

// find returns each field that a path leads to. Only a choice, as in values[id=t1].v, can lead to several.
func (d *document) find(path string) []trail { return trail{{document: d}}.follow(path) }

// branch finds another path, within each entry that it chooses just as this trail's own does.
func (t trail) branch(own, other string) []trail {
	for i, s := range slices.Backward(t) {
		if rest, shared := strings.CutPrefix(other, own[:len(own)-s.left]); s.chosen && shared {
			return t[:i+1].follow(rest)
		}
	}
	return t[:1].follow(other)
}

func (t trail) follow(path string) []trail {
	d := t.end()
	if path == "" || len(t) > 1 && string(d.text) == "null" {
		return []trail{t}
	}
	d.parse()
	// A name may hold dots and brackets itself, so the whole path is tried first, and then each start of it.
	if d.members[path] != nil {
		return t.enter(path, "")
	}
	for i, r := range path {
		if (r == '.' || r == '[') && d.members[path[:i]] != nil {
			if found := t.enter(path[:i], path[i:]); found != nil {
				return found
			}
		}
	}
	return t.choose(path)
}

func (t trail) enter(name, rest string) []trail {
	// Tasmota numbers the thermometers that it can find, as in DS18B20-2.
	stem := strings.TrimRight(name, "0123456789")
	placed := stem == "" || strings.HasSuffix(stem, "-")
	return append(slices.Clip(t), step{document: t.end().members[name], placed: placed}).follow(strings.TrimPrefix(rest, "."))
}

func (t trail) choose(path string) (found []trail) {
	choice, opens := strings.CutPrefix(path, "[")
	choice, rest, closes := strings.Cut(choice, "].")
	member, name, equals := strings.Cut(choice, "=")
	if !opens || !closes || !equals {
		return nil
	}
	for _, entry := range t.end().entriesBy(member)[name] {
		to := t
		if entry != t.end() {
			to = append(slices.Clip(t), step{document: entry, chosen: true, left: len(rest)})
		}
		found = append(found, to.follow(rest)...)
	}
	return found
}

// entriesBy takes an object for a list of one. It makes an index, since each sensor of a long list looks for its own entry.
func (d *document) entriesBy(member string) map[string][]*document {
	if index := d.indexes[member]; index != nil {
		return index
	} else if d.indexes == nil {
		d.indexes = map[string]map[string][]*document{}
	}
	index, entries := map[string][]*document{}, d.list
	if entries == nil {
		entries = []*document{d}
	}
	for _, entry := range entries {
		for _, name := range entry.find(member) {
			index[name.end().word()] = append(index[name.end().word()], entry)
		}
	}
	d.indexes[member] = index
	return index
}
