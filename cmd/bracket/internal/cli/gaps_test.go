package cli

import (
	"time"

	"halden.example/bracket/internal/server/httpapi"
	"halden.example/bracket/internal/server/record"
)

func ExamplePrintGaps() {
	stopped := time.Date(2027, time.January, 6, 3, 12, 30, 750e6, time.Local)
	PrintGaps(httpapi.Gaps{Coverage: record.Coverage{StoppedAtMs: stopped.UnixMilli()}}, time.Time{})
	// Output: There was time or room to look back only to 2027-01-06 03:12:30.750.
}
