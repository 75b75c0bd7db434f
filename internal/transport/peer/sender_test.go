package peer

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

type countingWriter struct{ writes, bytes int }

func (w *countingWriter) Write(p []byte) (int, error) {
	w.writes, w.bytes = w.writes+1, w.bytes+len(p)
	return len(p), nil
}

func TestMessagesShareAWriteOnlyWhenTheyAreMany(t *testing.T) {
	const messages, framedBytes = 1000, 6
	for gap, want := range map[time.Duration]int{writeGap: messages, writeGap / 10: messages/10 + writeBurst} {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithCancel(t.Context())
			s, w := &sender{queue: make(chan []byte, queueMessages)}, new(countingWriter)
			go func() {
				for range messages - 1 {
					time.Sleep(gap)
					s.enqueue([]byte{1})
				}
				time.Sleep(writeGap + 1)
				stop()
			}()
			if err := s.write(ctx, w, []byte{1}); err != nil || w.writes != want || w.bytes != messages*framedBytes {
				t.Errorf("messages %v apart took %+v, and not %d writes: %v", gap, w, want, err)
			}
		})
	}
}
