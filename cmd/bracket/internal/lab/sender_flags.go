package lab

import (
	"context"
	"fmt"
	"os"

	"halden.example/bracket/client"
	"halden.example/bracket/internal/lab/bench"
)

// senderFlags are embedded by the commands that send queries.
type senderFlags struct {
	Plain       bool   `help:"Call as a script with no client library would: HTTP/1.1, asking the next server after each fifth of the deadline."`
	ExplainRate int    `help:"Sensors a second to have explained, for the check of stale and backward readings." default:"6000"`
	Save        string `help:"File in which to keep every reply, for 'bracket judge' and the audit." type:"path" placeholder:"FILE"`
}

// send makes one sender's share of a run, and saves it if asked to.
func (f *senderFlags) send(ctx context.Context, servers client.Config, load bench.Load, share part) (*bench.Recording, error) {
	library, err := client.New(servers)
	if err != nil {
		return nil, err
	}
	defer library.Close()
	load.Caller, load.Servers, load.Whole, load.Progress = library, len(servers.Servers), f.Save != "", os.Stderr
	if f.Plain {
		library.Close() // It has only checked the addresses.
		if load.Caller, err = bench.NewPlain(library.Servers(), servers.Token, servers.CAFile); err != nil {
			return nil, err
		}
	}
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
