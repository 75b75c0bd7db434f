package operate

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"

	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/server/registry"
)

// staleFlag is embedded by the commands that save the replicated state.
type staleFlag struct {
	AllowStale bool `help:"If no server is known to be current, as when the cluster has lost its majority, take a copy that may be behind. It fails if the servers' copies differ."`
}

// download first asks every server for a current copy, since the quickest to answer may be one that is cut off.
func (f staleFlag) download(ctx context.Context, from *cli.ConnectionFlags, path string) ([]byte, error) {
	data, err := from.Call(ctx, http.MethodGet, path, nil)
	if err == nil || !f.AllowStale || len(from.Server) == 0 {
		return data, err
	}
	return agreedCopy(staleCopies(ctx, from, path))
}

// staleCopy is what one server gave.
type staleCopy struct {
	server string
	data   []byte
	err    error
}

func staleCopies(ctx context.Context, from *cli.ConnectionFlags, path string) []staleCopy {
	copies := make([]staleCopy, len(from.Server))
	var asking sync.WaitGroup
	for i, server := range from.Server {
		asking.Go(func() {
			one := *from
			one.Server, one.Near = []string{server}, nil
			data, err := one.Call(ctx, http.MethodGet, path+"?allow_stale=true", nil)
			copies[i] = staleCopy{server, data, err}
		})
	}
	asking.Wait()
	return copies
}

// content leaves out a backup's group, which can differ between disks that hold the same changes.
func (c staleCopy) content() registry.Hash {
	if saved, err := registry.ReadBackup(c.data); err == nil {
		return saved.Checksum
	}
	return sha256.Sum256(c.data)
}

// agreedCopy leaves any choice to the operator. The copies may be of two clusters or releases, and nothing in them says which is wanted.
func agreedCopy(copies []staleCopy) (data []byte, _ error) {
	var contents []registry.Hash
	var holders []string
	var failure error
	for _, c := range copies {
		if failure = errors.Join(failure, c.err); c.err != nil {
			continue
		}
		content := c.content()
		if !slices.Contains(contents, content) {
			contents = append(contents, content)
		}
		data, holders = c.data, append(holders, fmt.Sprintf("%s has copy %d", c.server, 1+slices.Index(contents, content)))
	}
	switch {
	case len(contents) == 0:
		return nil, failure
	case len(contents) > 1:
		return nil, fmt.Errorf("nothing was saved, since no server is current and their copies differ: %s. Save each with its own --server, and compare them", strings.Join(holders, ", "))
	}
	fmt.Fprintln(os.Stderr, "No server gave a current copy, so this one may be behind.")
	if failure != nil {
		fmt.Fprintf(os.Stderr, "These servers gave none to compare it with:\n%v\n", failure)
	}
	return data, nil
}
