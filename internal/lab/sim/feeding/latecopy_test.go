package feeding

import (
	"fmt"
	"testing"
	"time"
)

func TestKnownBugLateCopyBlindsASensorOnItsServersMachine(t *testing.T) {
	t.Parallel()
	for machine, want := range map[uint64]string{0: "the first", 1: "neither"} {
		w, q, program := newWorldOfOneKey("", func(w *world) { w.sharedMachine = machine })
		newest := w.number(q, w.now)
		program.up = fmt.Appendf(program.up, `{"key":"k0","value":%v}`+"\n", newest)
		w.pass(time.Second)
		older := w.number(q, w.now.Add(-2*time.Second))
		program.up = fmt.Appendf(program.up, `{"key":"k0","value":%v,"age_ms":2000,"margin_ms":0}`+"\n", older)
		w.pass(10 * time.Second)
		if got := w.answerAmong(newest, older, ""); got != want {
			t.Errorf("on machine %d the answer is %q, so update docs/known-issues.md if the bug has gone", machine, got)
		}
	}
}
