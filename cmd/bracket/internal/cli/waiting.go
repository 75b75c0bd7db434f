package cli

import "fmt"

// Waiting tells of devices that have been moved to a station, and that their last reader has yet to let go of.
func Waiting(station, process string) string {
	return fmt.Sprintf("Station %s reads its moved devices once field process %s has let go of them. "+
		"If that process is away, stop it, and then run `bracket process stopped %[2]s`.", station, process)
}
