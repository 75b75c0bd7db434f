package cli

import (
	"fmt"
	"time"

	"halden.example/bracket/internal/server/httpapi"
)

// DateText is Unix milliseconds in this machine's time zone.
func DateText(ms int64) string { return time.UnixMilli(ms).Format(time.DateTime) }

// PrintGaps says what a look at the record of replies, from that time on, may have missed.
func PrintGaps(g httpapi.Gaps, from time.Time) {
	if len(g.MissingServers) > 0 {
		fmt.Printf("Servers %v did not answer, so their replies are missing until they return.\n", g.MissingServers)
	}
	if g.Damaged {
		fmt.Println("Some records are damaged or were never written, as with a loss of power or a full disk, and are left out.")
	}
	if g.StoppedAtMs != 0 {
		// The next search begins there, and would skip the rest of a second that was rounded down.
		fmt.Printf("There was time or room to look back only to %s.\n", time.UnixMilli(g.StoppedAtMs).Format(time.DateTime+".000"))
	} else if g.KeptFromMs > from.UnixMilli() {
		fmt.Printf("Not every server's record reaches back before %s.\n", DateText(g.KeptFromMs))
	}
}
