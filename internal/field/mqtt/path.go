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
	// missing says that the message lacks it, so that it has only a name.
	missing bool
	// anothers says that an entry with another name stands in the place of a missing one.
	anothers bool
}

// trail leads from a payload to a field.
type trail []step

func (t trail) end() *document { return t[len(t)-1].document }

func (t trail) isMissing() bool { return t[len(t)-1].missing }

func (t trail) firstMissing() int { return slices.IndexFunc(t, func(s step) bool { return s.missing }) }

// find returns each field that a path leads to. Only a choice, as in values[id=t1].v, can lead to several.
func (d *document) find(path string) []trail {
	return slices.DeleteFunc(d.approach(path), trail.isMissing)
}

// approach also returns the places where the field would be, if a message has only the start of its path.
func (d *document) approach(path string) []trail { return trail{{document: d}}.follow(path) }

// branch finds another path, within each entry that it chooses just as this trail's own does.
func (t trail) branch(own, other string) []trail {
	for i, s := range slices.Backward(t) {
		if rest, shared := strings.CutPrefix(other, own[:len(own)-s.left]); s.chosen && shared {
			return slices.DeleteFunc(t[:i+1].follow(rest), trail.isMissing)
		}
	}
	return t[0].find(other)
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
	var near []trail
	for i, r := range path {
		if (r == '.' || r == '[') && d.members[path[:i]] != nil {
			found := t.enter(path[:i], path[i:])
			if slices.ContainsFunc(found, func(to trail) bool { return !to.isMissing() }) {
				return found
			}
			near = append(near, found...)
		}
	}
	if near != nil {
		return near
	}
	return t.choose(path)
}

// lacks ends a trail with the names that a mark of the missing field may begin with.
func (t trail) lacks(path string) []trail {
	first, _, _ := strings.Cut(strings.Replace(path, "[", ".", 1), ".")
	return []trail{append(slices.Clip(t), step{document: &document{name: first}, missing: true}, step{document: &document{name: path}, missing: true})}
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
		return t.lacks(path)
	}
	entries := t.end().entriesBy(member)
	for _, entry := range entries[name] {
		to := t
		if entry != t.end() {
			to = append(slices.Clip(t), step{document: entry, chosen: true, left: len(rest)})
		}
		found = append(found, to.follow(rest)...)
	}
	switch holders := t[:len(t)-1]; {
	case entries[name] != nil:
		return found
	case len(entries) == 0 || t.end().list != nil:
		return t.lacks(rest)
	case len(holders) > 0:
		found = holders.lacks(rest) // It is another's entry, so only the marks of what holds it can count.
		found[0][len(holders)].anothers = entries[""] == nil && entries["null"] == nil
		return found
	}
	return nil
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
