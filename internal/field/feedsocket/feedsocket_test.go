package feedsocket

import (
	"testing"
	"time"

	"halden.example/bracket/internal/field/feed"
	"halden.example/bracket/internal/model/clock"
)

func TestProgramsThatFindNoRoomShareOneWait(t *testing.T) {
	const surplus = 500
	s, began := &Socket{fullSince: clock.Never}, time.Now()
	s.connected.Store(maxPrograms)
	for range surplus {
		if s.awaitRoom(t.Context(), clock.Never) {
			t.Fatal("a full socket had room")
		}
	}
	if took := time.Since(began); took < feed.LookEvery/2 || took > surplus*feed.LookEvery/2 {
		t.Errorf("the refusals took %v", took)
	}
	if s.connected.Add(-1); !s.awaitRoom(t.Context(), clock.Never) || s.fullSince != clock.Never {
		t.Error("a program that left made no room, or the next burst will not be waited for")
	}
}
