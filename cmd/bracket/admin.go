package main

import (
	"fmt"
	"os"

	"halden.example/bracket/internal/server/httpapi"
)

// exitUnconfirmed means that a change is in force, but that some server does not have it yet.
const exitUnconfirmed exitStatus = 3

// staleFlag is embedded by the commands that save the replicated state.
type staleFlag struct {
	AllowStale bool `help:"Take a server's copy even if it may be behind, as when the cluster has lost its majority."`
}

func (f staleFlag) query() string { return fmt.Sprint("?allow_stale=", f.AllowStale) }

func confirmed(c httpapi.Changed) error {
	if len(c.Unconfirmed) == 0 {
		return nil
	}
	fmt.Fprintf(os.Stderr, "Not confirmed: the change is in force, but servers %v do not have it yet. They get it when they return.\n", c.Unconfirmed)
	return exitUnconfirmed
}
