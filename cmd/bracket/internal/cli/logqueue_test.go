package cli

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
)

func TestUnreadLogDropsMessagesAndSaysHowMany(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sent = 3000
		collector, pipe := io.Pipe()
		q := NewLogQueue(pipe)
		for range sent {
			fmt.Fprintf(q, "%1000s\n", "message")
			synctest.Wait() // A writer that began late would take a full queue, and leave two notes.
		}
		go func() {
			q.Close()
			_ = pipe.Close()
		}()
		log, _ := io.ReadAll(collector)
		kept := strings.Count(string(log), " message\n")
		if note := fmt.Sprintf("WARN %d messages were dropped", sent-kept); kept == 0 || !strings.Contains(string(log), note) {
			t.Errorf("%d messages were kept, and the log ends with %q", kept, log[max(0, len(log)-100):])
		}
	})
}
