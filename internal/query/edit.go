package query

import "slices"

// Edit tells which questions a change of the inventory has left alone. It remembers the sets that it has compared, which many
// questions share. The zero value is ready to use.
type Edit struct{ sameRows map[[2]*Set]bool }

// Spares reports whether a query has the same sensors after the change as before it, in the same groups and with the same rows.
// Nothing is known of a version that lies between the two, so that spares no question.
func (e *Edit) Spares(before, after *Question) bool {
	if after.InventoryVersion > before.InventoryVersion+1 {
		return false
	}
	if before.Parts != nil || after.Parts != nil {
		return slices.Equal(before.skippedIDs, after.skippedIDs) && slices.EqualFunc(before.Parts, after.Parts, func(a, b Part) bool {
			return a.Partition == b.Partition && e.Spares(a.Question, b.Question)
		})
	}
	if e.sameRows == nil {
		e.sameRows = map[[2]*Set]bool{}
	}
	// A sensor's group and weight follow from its row.
	sameRow := func(i, j int32) bool { return before.inventory.SameRow(i, after.inventory, j) }
	return slices.EqualFunc(before.Skipped, after.Skipped, sameRow) && slices.EqualFunc(before.Sets, after.Sets, func(a, b *Set) bool {
		same, known := e.sameRows[[2]*Set{a, b}]
		if !known {
			same = slices.EqualFunc(a.Members, b.Members, sameRow)
			e.sameRows[[2]*Set{a, b}] = same
		}
		return same
	})
}
