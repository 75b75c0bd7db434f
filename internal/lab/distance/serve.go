package distance

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
)

// Serve reads a list of relays as JSON, and writes a line once they all listen. Each true that it reads afterwards
// silences them, and each false mends them. It returns when the input ends.
func Serve(ctx context.Context, in io.Reader, out io.Writer) error {
	var relays []Relay
	orders, cut := json.NewDecoder(in), new(Cut)
	if err := orders.Decode(&relays); err != nil {
		return err
	}
	for _, r := range relays {
		r.Cut = cut
		if err := r.Start(ctx); err != nil {
			return err
		}
	}
	fmt.Fprintln(out, "ready")
	for lost, mend := false, func() {}; orders.Decode(&lost) == nil; {
		if mend(); lost {
			mend = cut.Begin()
		} else {
			mend = func() {}
		}
	}
	return nil
}
