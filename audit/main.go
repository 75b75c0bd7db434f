// Audit records what Bracket's clients send and get, and tests the record against each promise.
// It is written from the documentation alone, and imports nothing else from this repository.
package main

import (
	"fmt"
	"os"
)

func main() {
	commands := map[string]func(args []string) error{
		"record":   recordCommand,
		"check":    checkCommand,
		"contract": contractCommand,
	}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		fmt.Fprintln(os.Stderr, "usage: audit record|check|contract [flags]; -h lists a command's flags")
		os.Exit(2)
	}
	if err := commands[os.Args[1]](os.Args[2:]); err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(1)
	}
}
