// Package cli is what the commands share: exit statuses, the flags that reach a cluster, and tables.
package cli

import "fmt"

// ExitStatus, as an error, ends the program with that status and no message.
type ExitStatus int

const (
	// Failed is for any error, and for a run that is not valid.
	Failed ExitStatus = 1
	// Misused is for arguments that cannot be parsed.
	Misused ExitStatus = 2
	// FellShort is for a cluster that replied with less than was wanted: a refusal, no leader, or a change that is not confirmed.
	FellShort ExitStatus = 3
)

func (s ExitStatus) Error() string { return fmt.Sprintf("exit status %d", int(s)) }
