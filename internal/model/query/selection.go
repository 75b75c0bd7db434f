package query

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"halden.example/bracket/internal/model/interval"
)

// MaxGroups is the most groups that a by clause may make.
const MaxGroups = 10_000

// Joining labels and looking the result up goes through bytesCopiedInAStep. Quoting them for a key takes a step for each.
const bytesCopiedInAStep = 8

// inService ends the key of a selector that leaves out sensors that are out of service.
const inService = " in service"

// selection is what a selector matches. Questions that differ only in aggregate or threshold share one.
// It may have no sets, which is a mistake only if no slice has any.
type selection struct {
	key     string
	grouped bool
	sets    []*Set
	// weights is nil unless this is a combination of sums.
	weights *Weights
	// limits has one entry for each set.
	limits     []setLimits
	skipped    []int32
	skippedIDs []string
	// parts is nil unless this is joined from those of a split site's slices.
	parts []selectionPart
	// steps is the work of finding it.
	steps int
	// kinds has a *kinds for each number that a count has used.
	kinds sync.Map
}

// key is equal for selectors that are sure to give the same selection.
func (s *selector) key(skip bool) string {
	key := brief(s.text())
	if s.by != nil {
		key += " by (" + s.byText() + ")"
	}
	if skip {
		key += inService
	}
	return key
}

// brief stands a hash in for a long text, since keys are made for each group, and are held by every server.
func brief(text string) string {
	const longest = 200
	if len(text) <= longest {
		return text
	}
	return fmt.Sprintf("#%x", sha256.Sum256([]byte(text)))
}

func (s *sliceSelector) selection(f *sensorColumns, m *meter) (*selection, error) {
	before := m.spent
	members, err := s.match(&f.bitmaps, m)
	if err != nil {
		return nil, err
	}
	sel := &selection{grouped: s.by != nil}
	if s.skip && f.outOfService != nil {
		members = slices.DeleteFunc(slices.Clone(members), func(i int32) bool {
			out := f.outOfService.has(uint32(i))
			if out {
				sel.skipped, sel.skippedIDs = append(sel.skipped, i), append(sel.skippedIDs, s.inventory.ID(i))
			}
			return out
		})
	}
	if sel.key = s.key(len(sel.skipped) > 0); s.by != nil {
		if sel.sets, err = s.groups(members, len(sel.skipped) > 0, m); err != nil {
			return nil, err
		}
	} else if len(members) > 0 {
		sel.sets = []*Set{{Key: sel.key, Members: members}}
	}
	sel.steps, sel.limits = s.stepsToPrepare+m.spent-before, make([]setLimits, len(sel.sets))
	for i, set := range sel.sets {
		sel.limits[i] = f.summarize(s.quantity, set.Members)
	}
	return sel, nil
}

// groups are in the order of their values. Sensors that lack the label form a group whose value is empty.
// A group has the key of the selector that names it outright, so the two share evidence and probes, unless that is long.
func (s *sliceSelector) groups(members []int32, skipped bool, m *meter) ([]*Set, error) {
	byValue := map[string]*Set{}
	for len(members) > 0 {
		run := 1 // Neighbours mostly share a value.
		for run < len(members) && s.sameGroup(members[run], members[0]) {
			run++
		}
		value := s.groupOf(members[0])
		set := byValue[value]
		if set == nil {
			set = &Set{Value: value}
			byValue[value] = set
		}
		if err := cmp.Or(checkGroups(len(byValue)), m.spend(lengthOver(value)/bytesCopiedInAStep)); err != nil {
			return nil, err
		}
		set.Members, members = append(set.Members, members[:run]...), members[run:]
	}
	keyOf := s.text
	if whole := s.text(); brief(whole) != whole {
		hash := brief(whole)
		keyOf = func(conditions ...string) string { return hash + strings.Join(conditions, ",") }
	}
	sets := make([]*Set, 0, len(byValue))
	for _, value := range slices.Sorted(maps.Keys(byValue)) {
		if err := m.spend(lengthOver(value)); err != nil {
			return nil, err
		}
		set := byValue[value]
		var conditions []string
		for i, column := range s.by {
			conditions = append(conditions, condition(s.selector.by[i].Name(), "=", column.Of(set.Members[0])))
		}
		if set.Key = brief(keyOf(conditions...)); skipped {
			set.Key += inService
		}
		sets = append(sets, set)
	}
	return sets, nil
}

// lengthOver is the bytes of a group's value that the steps of its sensors do not pay for.
func lengthOver(value string) int {
	const short = 64
	return max(0, len(value)-short)
}

func checkGroups(groups int) error {
	if groups > MaxGroups {
		return mistake(CodeTooManyGroups, "by makes more than %d groups; narrow the selector", MaxGroups)
	}
	return nil
}

// noMatch says why a selection of this selector's has no sets.
func (s *selector) noMatch(empty *selection) error {
	if len(empty.skippedIDs) > 0 {
		return mistake(CodeNoMatch, "every sensor that matches %.200s is out of service", s.text())
	}
	return mistake(CodeNoMatch, "no sensor matches %.200s", s.text())
}

func (s *selector) byText() string {
	var names []string
	for _, column := range s.by {
		names = append(names, column.Name())
	}
	return strings.Join(names, ", ")
}

func (s *sliceSelector) sameGroup(a, b int32) bool {
	for _, column := range s.by {
		if column.Code(a) != column.Code(b) {
			return false
		}
	}
	return true
}

// groupOf is the value of the one label, or those of several as a row of CSV.
func (s *sliceSelector) groupOf(sensor int32) string {
	if len(s.by) == 1 {
		return s.by[0].Of(sensor)
	}
	cells := make([]string, len(s.by))
	for i, column := range s.by {
		if cells[i] = column.Of(sensor); strings.ContainsAny(cells[i], `,"`) {
			cells[i] = `"` + strings.ReplaceAll(cells[i], `"`, `""`) + `"`
		}
	}
	return strings.Join(cells, ",")
}

// question takes time in proportion to the number of sets, not of sensors. It leaves the limits of a joined selection to joinParts.
func (sel *selection) question(st *operand, decision *Comparison, unit string) *Question {
	q := &Question{
		Key: st.aggregate.String() + "(" + sel.key, Aggregate: st.aggregate, Rank: st.rank, Test: st.test.Comparison, Under: st.under.constant(), Decision: decision, Weights: sel.weights,
		Unit: unit, Grouped: sel.grouped, Sets: sel.sets, Limits: make([]interval.Interval, len(sel.sets)),
		Skipped: sel.skipped, skippedIDs: sel.skippedIDs,
	}
	if st.aggregate == Count {
		q.Key += " " + st.test.String()
	}
	if st.under != nil {
		q.Key += " or " + st.under.String()
	}
	q.Key += st.rank.key() + ")"
	for i := range sel.limits {
		q.Limits[i] = sel.limits[i].aggregate(st.aggregate, q.Test)
	}
	return q
}

// bytes estimates the memory that the selection holds.
func (sel *selection) bytes() int {
	const perSet, perMember, perSkipped, perLimit = 256, 4, 20, 16
	total := len(sel.key) + perSkipped*len(sel.skippedIDs)
	for _, part := range sel.parts {
		total += part.bytes() + perMember*len(part.groups)
	}
	if sel.weights != nil {
		total += len(sel.weights.masks) + 8*len(sel.weights.byMask)
	}
	for _, set := range sel.sets {
		total += perSet + len(set.Key) + len(set.Value) + perMember*cap(set.Members)
	}
	for _, limits := range sel.limits {
		total += perLimit * (len(limits.lows) + len(limits.highs))
	}
	return total
}
