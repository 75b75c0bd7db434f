package memory

import (
	"runtime"
	"runtime/metrics"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

func TestOnlyTheNextCollectionIsPutOff(t *testing.T) {
	t.Setenv("GOGC", "")
	const room = 8 << 30
	farOff := func() bool {
		goal := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
		metrics.Read(goal)
		return goal[0].Value.Uint64() > room/2
	}
	if PutOffCollection(room); !farOff() {
		t.Fatal("the next collection is near")
	}
	runtime.GC()
	testtool.Eventually(t, "collections come as usual", func() bool { return !farOff() })
}
