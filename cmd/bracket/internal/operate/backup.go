package operate

import (
	"context"
	"fmt"
	"net/http"

	"github.com/google/renameio/v2"

	"halden.example/bracket/cmd/bracket/internal/cli"
)

// staleFlag is embedded by the commands that save the replicated state.
type staleFlag struct {
	AllowStale bool `help:"Take a server's copy even if it may be behind, as when the cluster has lost its majority."`
}

func (f staleFlag) query() string { return fmt.Sprint("?allow_stale=", f.AllowStale) }

type backupCommand struct {
	cli.ConnectionFlags
	staleFlag
	File string `arg:"" help:"An earlier file of this name is replaced only once the new one is whole."`
}

func (c *backupCommand) Run(ctx context.Context) error {
	saved, err := c.Call(ctx, http.MethodGet, "/v1/backup"+c.query(), nil)
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(c.File, saved, 0o600); err != nil {
		return err
	}
	fmt.Printf("Saved the inventory and the tokens to %s.\n", c.File)
	return nil
}

type restoreCommand struct{ replaceFlags }

func (c *restoreCommand) Run(ctx context.Context) error { return c.replace(ctx, "/v1/backup") }
