package registry

import (
	"reflect"
	"slices"
	"testing"
)

// Whoever adds to the state must have Describe compare it, or say here why no caller changes it.
func TestEveryPartOfTheStateIsAuditedOrIsBookkeeping(t *testing.T) {
	described := []string{"Site", "PartitionSize", "Tokens", "Revoked", "Questions", "Level"}
	bookkeeping := []string{
		"Revision", "InventoryVersion", "LastChange", "EarlierChanges", "History", "Inherited", "NoneRevoked", "Removals", "Trail", // These follow from the changes.
		"Breaches", "Alarms", "Placement", // The servers keep these by themselves.
	}
	for field := range reflect.TypeFor[State]().Fields() {
		if field.IsExported() && !slices.Contains(described, field.Name) && !slices.Contains(bookkeeping, field.Name) {
			t.Errorf("a change of State.%s would be missing from its audit entry: apply it in settingsAfter, compare it in Describe, and list it here", field.Name)
		}
	}
}
