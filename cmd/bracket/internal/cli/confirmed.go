package cli

import (
	"fmt"
	"os"

	"halden.example/bracket/internal/server/httpapi"
)

// Confirmed warns if a change is in force, but some server does not have it yet.
func Confirmed(c httpapi.Changed) error {
	if len(c.Unconfirmed) == 0 {
		return nil
	}
	fmt.Fprintf(os.Stderr, "Not confirmed: the change is in force, but servers %v do not have it yet. They get it when they return.\n", c.Unconfirmed)
	return FellShort
}
