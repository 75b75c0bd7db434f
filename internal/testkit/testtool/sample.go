package testtool

import "os"

// Sample returns how many of a search's seeds to run: all of them, or a tenth if BRACKET_SEARCH=tenth, as in `make test`.
// Use it for the default of a flag, so that a number on the command line still holds.
func Sample(all uint64) uint64 {
	if os.Getenv("BRACKET_SEARCH") == "tenth" {
		return (all + 9) / 10
	}
	return all
}
