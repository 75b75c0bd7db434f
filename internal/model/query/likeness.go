package query

import (
	"cmp"
	"slices"
	"strings"

	"halden.example/bracket/internal/model/inventory"
)

// SameGroups reports whether two queries are grouped by the same labels.
func SameGroups(a, b string) bool {
	return alike(a, b, func(a, b *statement) bool { return slices.Equal(a.by, b.by) })
}

// SameMeasure reports whether two queries differ in nothing but their spelling, their groups and the size of their limits.
func SameMeasure(a, b string) bool {
	return alike(a, b, func(a, b *statement) bool {
		return sameSide(a.decision, b.decision) && slices.EqualFunc(a.operands, b.operands, func(a, b operand) bool {
			return a.aggregate == b.aggregate && a.rank == b.rank && a.quantity == b.quantity && a.scaling == b.scaling && a.factor == b.factor &&
				sameSide(&a.test, &b.test) && sameSide(a.under, b.under) && slices.Equal(a.matchers, b.matchers)
		})
	})
}

func alike(a, b string, same func(a, b *statement) bool) bool {
	first, second := parsePlainly(a), parsePlainly(b)
	return a == b || first != nil && second != nil && same(first, second)
}

// parsePlainly gives each name its one spelling. It returns nil for a mistake.
func parsePlainly(text string) *statement {
	st, _ := parse(text)
	if st == nil {
		return nil
	}
	for i := range st.by {
		st.by[i] = inventory.ColumnName(st.by[i])
	}
	for i := range st.operands {
		o := &st.operands[i]
		o.quantity, o.scaling.number, o.matchers = strings.ToLower(o.quantity), inventory.ColumnName(o.scaling.number), o.plainMatchers()
	}
	return st
}

// sameSide reports whether two limits are both upper ones, both lower ones, or both absent.
func sameSide(a, b *written) bool {
	if a == nil || b == nil {
		return a == b
	}
	return (a.Operator >= Below) == (b.Operator >= Below)
}

// plainMatchers leaves out where each was written.
func (o *operand) plainMatchers() []matcher {
	plain := slices.Clone(o.matchers)
	for i := range plain {
		plain[i].label, plain[i].character = inventory.ColumnName(plain[i].label), 0
	}
	slices.SortFunc(plain, func(a, b matcher) int {
		return cmp.Or(cmp.Compare(a.label, b.label), cmp.Compare(a.symbol, b.symbol), cmp.Compare(a.value, b.value))
	})
	return plain
}
