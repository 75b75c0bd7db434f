package query

// GroupsWith gives the values of the sets that have any of these sensors.
func (q *Question) GroupsWith(ids map[string]bool) map[string]bool {
	parts, groups := q.Parts, map[string]bool{}
	if parts == nil {
		parts = []Part{{Question: q}}
	}
	for _, part := range parts {
		for _, set := range part.Question.Sets {
			for _, sensor := range set.Members {
				if ids[part.Question.inventory.ID(sensor)] {
					groups[set.Value] = true
					break
				}
			}
		}
	}
	return groups
}
