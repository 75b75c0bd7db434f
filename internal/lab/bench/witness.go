package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"time"

	"halden.example/bracket/internal/lab/check"
)

// A witness sleeps for witnessNap at a time. Waking shortestFreeze late or more is a freeze.
const witnessNap, shortestFreeze = time.Millisecond, 2 * time.Millisecond

// Witness writes a line of JSON for each freeze, until ctx ends. It is the whole work of a process of its own, at the
// highest priority, so that neither a pause of the sender nor a busy server can hold it up.
func Witness(ctx context.Context, zero time.Time, out io.Writer) error {
	lines := json.NewEncoder(out)
	for awake := time.Since(zero); ctx.Err() == nil; {
		time.Sleep(witnessNap)
		due := awake + witnessNap
		if awake = time.Since(zero); awake-due >= shortestFreeze {
			if err := lines.Encode(check.Freeze{From: due, Until: awake}); err != nil {
				return err
			}
		}
	}
	return nil
}

// startWitness runs `bracket witness`, which ends with its standard input. stop returns the freezes that it saw.
func startWitness(program string, zero time.Time) (stop func() ([]check.Freeze, error), err error) {
	// Go cannot set a child's scheduling class, and chrt is on every Linux system.
	if said, err := exec.Command("chrt", "--fifo", "99", "true").CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%w: %.100s", err, said)
	}
	cmd := exec.Command("chrt", "--fifo", "99", program, "witness", fmt.Sprint(time.Now().Add(-time.Since(zero)).UnixMicro()))
	input, errIn := cmd.StdinPipe()
	output, errOut := cmd.StdoutPipe()
	if err := errors.Join(errIn, errOut, cmd.Start()); err != nil {
		return nil, err
	}
	seen := make(chan []check.Freeze, 1)
	go func() {
		var freezes []check.Freeze
		var f check.Freeze
		for lines := json.NewDecoder(output); lines.Decode(&f) == nil; {
			freezes = append(freezes, f)
		}
		seen <- freezes
	}()
	return func() ([]check.Freeze, error) {
		closed := input.Close()
		return <-seen, errors.Join(closed, cmd.Wait())
	}, nil
}
