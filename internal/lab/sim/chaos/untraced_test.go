package chaos

import (
	"io"
	"strings"
	"testing"
)

func TestKnownBugReplyDeniesAReadingThatWasShown(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{44010294, 44013180, 44013516} {
		if err := newFalseTrial(seed, nil).run(); err == nil || !strings.Contains(err.Error(), "is true of no instant") {
			t.Errorf("seed %d gave %v, so find another or update docs/known-issues.md", seed, err)
		}
	}
}

func TestKnownBugBlackoutForgetsAJumpThatWasShown(t *testing.T) {
	t.Parallel()
	j := newJumpTrial(44011373, io.Discard)
	if !j.stopAtTheJump() {
		t.Fatal("the jump was not shown")
	}
	if err := j.jumpUnheard(); err == nil || !strings.Contains(err.Error(), "forgotten") {
		t.Errorf("got %v, so find another seed or update docs/known-issues.md", err)
	}
}
