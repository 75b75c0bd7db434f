package testtool

import (
	"fmt"
	"hash/crc32"
	"os"
)

// tenth is set by `make test`. Otherwise every search runs in full.
var tenth = os.Getenv("BRACKET_SEARCH") == "tenth"

// Sample returns how many of a search's seeds to run. Use it for a flag's default, so that the command line still holds.
func Sample(all uint64) uint64 {
	if tenth {
		return (all + 9) / 10
	}
	return all
}

// Sampled reports whether to run one case of a search that has no seeds. The choice is the same in every run.
func Sampled(searchCase ...any) bool {
	return !tenth || crc32.ChecksumIEEE(fmt.Append(nil, searchCase...))%10 == 0
}
