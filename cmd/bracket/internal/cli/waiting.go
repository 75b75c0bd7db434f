package cli

import "fmt"

// Waiting tells of a station's devices that their last reader has yet to let go of.
func Waiting(station, process string) string {
	return fmt.Sprintf("Station %s reads its devices once field process %s has let go of them. "+
		"If it has other sensors of the same unit, move those too. If they are on another device with the same port and unit, list both by their IP addresses. "+
		"If that process is away or has been replaced, stop it, and then run `bracket process stopped %[2]s`.", station, process)
}
