package packaging

import (
	"slices"
	"strings"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

// untilItHolds has the page's pause last as long as a busy machine needs.
const untilItHolds = `
sleep() { until [ "$(bracket question show heavy | grep -c holds)" = 2 ]; do command sleep 0.2; done; }
`

func TestPracticeSiteWorksAShift(t *testing.T) {
	testtool.Program(t, "python3")
	blocks := slices.Concat(guideBlocks(t)[1:], blocksOf(t, "tasks/add-a-meter.md"), []string{untilItHolds}, blocksOf(t, "standing-questions.md"))
	wantInOrder(t, follow(t, untilItWorks+strings.Join(blocks, "")), "now asks overload", "\nm1 ", "\nm2 ", "(1 others)", "Acknowledged alarms of heavy: 1.", "m1     holds  by ")
}
