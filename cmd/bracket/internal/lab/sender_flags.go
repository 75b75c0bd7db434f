package lab

import (
	"context"
	"errors"
	"fmt"
	"os"

	"halden.example/bracket/client"
	"halden.example/bracket/internal/lab/bench"
	"halden.example/bracket/internal/lab/workload"
)

// callerFlags say how queries are asked.
type callerFlags struct {
	Plain       bool `help:"Call as a script with no client library would: HTTP/1.1, asking the next server after each fifth of the deadline."`
	ExplainRate int  `help:"Sensors a second to have explained, for the check of stale and backward readings." default:"6000"`
}

// share returns the queries of one sender, with a few set to be explained.
func (f *callerFlags) share(w *workload.Workload, queries []workload.Query, share part) ([]workload.Query, error) {
	own, _ := bench.Share(queries, share.index, share.of)
	if len(own) == 0 {
		return nil, errors.New("this share of the workload has no queries")
	}
	bench.Explain(own, w.Inventory, f.ExplainRate)
	return own, nil
}

// senderFlags are embedded by the commands that send queries.
type senderFlags struct {
	callerFlags
	Save string `help:"File in which to keep every reply, for 'bracket judge' and the audit." type:"path" placeholder:"FILE"`
}

// send makes one sender's share of a run, and saves it if asked to.
func (f *senderFlags) send(ctx context.Context, servers client.Config, load bench.Load, share part) (*bench.Recording, error) {
	return f.sendFrom(ctx, []client.Config{servers}, load, share)
}

// sendFrom is send for callers that stand near several centres.
func (f *senderFlags) sendFrom(ctx context.Context, places []client.Config, load bench.Load, share part) (_ *bench.Recording, err error) {
	callers := make(bench.ByCentre, len(places))
	for i, servers := range places {
		library, err := client.New(servers)
		if err != nil {
			return nil, err
		}
		defer library.Close()
		if callers[i] = library; f.Plain {
			library.Close() // It has only checked the addresses.
			if callers[i], err = bench.NewPlain(library.Servers(), servers.Token, servers.CAFile, load.Queries); err != nil {
				return nil, err
			}
		}
	}
	load.Caller, load.Plain, load.Servers, load.Whole, load.Progress = callers, f.Plain, len(places[0].Servers), f.Save != "", os.Stderr
	if load.Program, err = os.Executable(); err != nil {
		return nil, err
	}
	recording, err := load.Run(ctx)
	if err != nil || f.Save == "" {
		return recording, err
	}
	if err := (bench.Saved{Recording: *recording, Sender: share.index, Senders: share.of}).Write(f.Save); err != nil {
		return nil, fmt.Errorf("--save: %w", err)
	}
	return recording, nil
}
