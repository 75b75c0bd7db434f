package iec104

import (
	"fmt"
	"strings"

	"halden.example/bracket/internal/field/device/line"
)

// arrived has the kinds of frame that have come about a reading's subject. Some RTUs always leave one out.
type arrived [refusal + 1]bool

// late is the error of a reading that has timed out.
func (a arrived) late() error {
	var sent, lacking []string
	for _, kind := range []struct {
		role          role
		article, name string
	}{{confirmation, "a ", "confirmation"}, {data, "", "values"}, {termination, "a ", "termination"}} {
		if a[kind.role] {
			sent = append(sent, kind.article+kind.name)
		} else {
			lacking = append(lacking, kind.name)
		}
	}
	switch {
	case sent == nil:
		return line.ErrLate
	case lacking == nil:
		return fmt.Errorf("%w: what the RTU sent may have been for an earlier request, or for another master", line.ErrLate)
	}
	return fmt.Errorf("%w: the RTU sent %s, but no %s", line.ErrLate, strings.Join(sent, " and "), strings.Join(lacking, " or "))
}
