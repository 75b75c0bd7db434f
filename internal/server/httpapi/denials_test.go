package httpapi

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/internal/testkit/testtool"
)

func TestAFloodOfDenialsIsCountedInFewLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var written bytes.Buffer
		l := denialLog{to: slog.New(slog.NewJSONHandler(&written, nil))}
		for minute := range 2 {
			for i := range 10_000 {
				l.add(denial{reason: "unknown_token", address: fmt.Sprint("10.0.0.", i%500), route: queryRoute}, "the token is unknown")
			}
			l.add(denial{reason: "forbidden", by: "op9", address: "10.0.0.1", route: backupRoute}, "this needs another role")
			time.Sleep(denialPeriod)
			synctest.Wait()
			lines, counted, named := 0, 0, false
			for line := range bytes.Lines(written.Bytes()) {
				var said struct {
					Times int
					By    string
				}
				testtool.Must(t, json.Unmarshal(line, &said))
				lines, counted, named = lines+1, counted+said.Times, named || said.By == "op9"
			}
			if lines > 2*loggedDenials+2 || counted != 10_001 || !named {
				t.Errorf("in minute %d, %d lines count %d denials; op9 is among them: %t", minute, lines, counted, named)
			}
			written.Reset()
		}
	})
}
