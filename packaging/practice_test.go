package packaging

import (
	"slices"
	"strings"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

// untilTheFeederShowsIt has the tutorial's pauses last as long as a busy machine needs, and lets a refusal pass.
const untilTheFeederShowsIt = `
bracket() { case $1 in query | question) command bracket "$@" || [ $? = 3 ] ;; *) exec bracket "$@" ;; esac; }
sleep() {
	case $1 in
	5) wanted='answer: 650 kW' ;;
	3) wanted='answer: 740 kW' ;;
	10) wanted='REFUSED (unreachable): 609.9 to 710.1 kW' ;;
	*) command sleep 0.5; return ;;
	esac
	until bracket query 'sum(load)' --accuracy 0 | grep -F "$wanted" >/dev/null; do command sleep 0.2; done
}
`

func TestTutorial(t *testing.T) {
	out := follow(t, untilTheFeederShowsIt+strings.Join(blocksOf(t, "tutorial.md"), ""))
	wantInOrder(t, out, "answer: 650 kW", "\nno: ", "\nyes: ", "REFUSED (unreachable): ", "school", "\nno: ", "verdict unknown", "answer: 650 kW")
}

func wantInOrder(t *testing.T, out string, wanted ...string) {
	t.Helper()
	for _, next := range wanted {
		wantOutput(t, out, next)
		_, out, _ = strings.Cut(out, next)
	}
}

// untilItWorks repeats the commands that a busy machine may not be ready for after the manual's pauses.
const untilItWorks = `
bracket() {
	case $1 in
	server | station) exec bracket "$@" ;;
	check | query | status | member) until command bracket "$@"; do sleep 0.2; done ;;
	*) command bracket "$@" ;;
	esac
}
`

func TestPracticeSiteGainsAMeterAndReplacesAServer(t *testing.T) {
	testtool.Program(t, "python3")
	blocks := slices.Concat(guideBlocks(t)[1:], blocksOf(t, "tasks/add-a-meter.md"), blocksOf(t, "operations.md"),
		blocksOf(t, "tasks/back-up-and-restore.md"))
	before, after, _ := strings.Cut(follow(t, untilItWorks+strings.Join(blocks, "")), "Server 2 is a member, at 127.0.0.4")
	wantOutput(t, before, "231.5 kW", "answer: 75.25 kW", "answer: 406.75 kW")
	wantInOrder(t, after, "answer: 406.75 kW", "NOT RESTORED", "stay as they are: overload.", "brought back: overload.", "(feeder) > 400",
		"Inventory version 1: 3 added", "brought back: overload.", "control-room bracket_")
	if strings.Contains(after, "> 4000") {
		t.Errorf("the bad change was not undone:\n%s", after)
	}
}
