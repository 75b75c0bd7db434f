package query

import (
	"slices"

	"halden.example/bracket/internal/model/inventory"
)

// Edit tells which questions a change of the inventory has left alone. It remembers the sets and rows that it has compared, which many
// questions share. The zero value is ready to use.
type Edit struct {
	sameRows map[[2]*Set]bool
	// unchanged has the sensors of the earlier of two inventories whose rows have been found the same in the later.
	unchanged map[[2]*inventory.Inventory]bitSet
}

// Spares reports whether a query has the same sensors after the change as before it, in the same groups and with the same rows and limits.
// Nothing is known of a version that lies between the two, so that spares no question.
func (e *Edit) Spares(before, after *Question) bool {
	sameLimit := func(a, b groupLimit) bool { return a.value == b.value }
	if after.InventoryVersion > before.InventoryVersion+1 || !slices.EqualFunc(before.groupLimits, after.groupLimits, sameLimit) {
		return false
	}
	if before.Parts != nil || after.Parts != nil {
		return slices.Equal(before.skippedIDs, after.skippedIDs) && slices.EqualFunc(before.Parts, after.Parts, func(a, b Part) bool {
			return a.Partition == b.Partition && e.Spares(a.Question, b.Question)
		})
	}
	if before.inventory == after.inventory { // The edit was of other slices.
		return slices.Equal(before.Skipped, after.Skipped) &&
			slices.EqualFunc(before.Sets, after.Sets, func(a, b *Set) bool { return a == b || slices.Equal(a.Members, b.Members) })
	}
	if e.sameRows == nil {
		e.sameRows, e.unchanged = map[[2]*Set]bool{}, map[[2]*inventory.Inventory]bitSet{}
	}
	was, is := before.inventory, after.inventory
	unchanged := e.unchanged[[2]*inventory.Inventory{was, is}]
	if unchanged == nil {
		unchanged = newBitSet(was.Len())
		e.unchanged[[2]*inventory.Inventory{was, is}] = unchanged
	}
	// A sensor's group and weight follow from its row.
	sameRow := func(i, j int32) bool {
		if unchanged.has(uint32(i)) {
			return was.ID(i) == is.ID(j)
		}
		return was.SameRow(i, is, j) && unchanged.add(uint32(i))
	}
	return slices.EqualFunc(before.Skipped, after.Skipped, sameRow) && slices.EqualFunc(before.Sets, after.Sets, func(a, b *Set) bool {
		same, known := e.sameRows[[2]*Set{a, b}]
		if !known {
			same = slices.EqualFunc(a.Members, b.Members, sameRow)
			e.sameRows[[2]*Set{a, b}] = same
		}
		return same
	})
}
