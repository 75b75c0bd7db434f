package mqttsocket

import (
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

func TestLessonsOfEveryProcessOutlastARestartAndACutLine(t *testing.T) {
	dir := t.TempDir()
	first, second := newMemory(dir), newMemory(dir)
	first.Learn("a", "id", "line\n1")
	first.saving.Wait()
	testtool.Must(t, first.write([]byte("\n"+`["c", "id", "cu`)))
	second.Learn("b", "id", "2")
	second.saving.Wait()
	if m := newMemory(dir); m.Recall("a", "id") != "line\n1" || m.Recall("b", "id") != "2" || m.Recall("c", "id") != "" {
		t.Errorf("it has %v", m.lessons)
	}
}
