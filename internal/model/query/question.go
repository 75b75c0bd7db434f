// Package query parses query text and resolves it against an inventory.
package query

import (
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
)

// Aggregate is what a query computes.
type Aggregate uint8

// The aggregates.
const (
	Count Aggregate = iota
	Sum
	Avg
	Min
	Max
	TopK
	BottomK
	Quantile
	Spread
)

// CountUnit is the unit of a count.
const CountUnit = "sensors"

// Operator is one of >, >=, < and <=.
type Operator uint8

// The operators. Question.Term relies on their order.
const (
	Above Operator = iota
	AtLeast
	Below
	AtMost
)

// Comparison is a count's test of each sensor, or a decision's test of the aggregate.
type Comparison struct {
	Operator Operator
	Limit    float64
	// exact is nil unless no float stands for the limit. The other two then give each float the verdict that it would.
	exact *exactLimit
}

// Holds reports whether v passes.
func (c Comparison) Holds(v float64) bool {
	switch c.Operator {
	case Above:
		return v > c.Limit
	case AtLeast:
		return v >= c.Limit
	case Below:
		return v < c.Limit
	default:
		return v <= c.Limit
	}
}

// Set is the sensors that a selector, or one of its groups, matches. It is immutable and never empty.
type Set struct {
	// Key is equal for sets that come from the same selector and group, however they were spelled.
	Key string
	// Value is the group's label value, or empty without a by clause.
	Value string
	// Members are indexes into the inventory's sensors, ascending. A question that has Parts leaves them to those.
	Members []int32
	// inParts counts the sensors that are left to parts.
	inParts int
}

// Size counts the set's sensors, in whichever partitions they are.
func (s *Set) Size() int { return len(s.Members) + s.inParts }

// Part is the share of a question that lies in one partition.
type Part struct {
	Partition uint64
	// Question is what that slice's catalog makes of the same query.
	Question *Question
	// Groups has, for each of its sets, the index of the whole question's set with the same value.
	Groups []int32
}

// Question is a query resolved against one inventory, or against all the slices of a site. It is immutable.
type Question struct {
	// Key is equal for questions that compute the same thing. It leaves out Decision.
	Key       string
	Aggregate Aggregate
	// Rank is set for TopK, BottomK and Quantile only.
	Rank Rank
	// Test is set for Count only.
	Test Comparison
	// Under is nil unless a count is of the sensors outside a range. It is then the test of the low side, and Test that of the high.
	Under *Comparison
	// Thresholds is nil unless a count's test depends on each sensor's own numbers. It then takes the place of Test and Under.
	Thresholds *Thresholds
	// Weights is nil unless sums are added, subtracted or scaled, or each reading has its own factor. Like Thresholds, it is left to any Parts.
	Weights *Weights
	// Scaling is empty unless readings have their own factors, and is equal for questions in which they have the same.
	Scaling string
	// Decision is nil unless the query compares its aggregate with a limit. A group may have its own, which In gives.
	Decision         *Comparison
	Unit             string
	InventoryVersion uint64
	Size             Size
	// Respelt says that a matcher spells a number otherwise than the inventory does. Older releases take other sensors for it.
	Respelt bool
	// Periodic says that none of its sensors is read on demand or when asked.
	Periodic bool
	// Grouped says that the query has a by clause. Without one there is exactly one set.
	Grouped bool
	Sets    []*Set
	// Limits holds, for each set, the aggregate of its sensors' physical limits.
	Limits []interval.Interval
	// limitEnds has those of each set's sensors, if the question ranks.
	limitEnds []limitEnds
	// Skipped are the out-of-service sensors that were left out of Sets on request.
	Skipped    []int32
	skippedIDs []string
	// Parts is nil unless the question is of the whole of a split site. It then has one for each partition that has any of its sensors, in order.
	Parts []Part

	// Each of these has one entry for each set, or is nil. sums is that of the limits, where the sensors have their own weights.
	bySet       []*Question
	groupLimits []groupLimit
	sums        []interval.Interval

	site      *inventory.Site
	inventory *inventory.Inventory
}

// SkippedIDs names the sensors that were left out, in all partitions. Callers must not change the list.
func (q *Question) SkippedIDs() []string { return q.skippedIDs }
