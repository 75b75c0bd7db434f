package main

import (
	"context"
	"fmt"
	"net/http"

	"github.com/google/renameio/v2"
)

func init() {
	register("backup", "Save the inventory and the tokens to a file.", &backupCommand{})
	register("restore", "Replace the inventory with a backup's. A new cluster also takes its tokens.", &restoreCommand{})
}

type backupCommand struct {
	connectionFlags
	staleFlag
	File string `arg:"" help:"An earlier file of this name is replaced only once the new one is whole."`
}

func (c *backupCommand) Run(ctx context.Context) error {
	saved, err := c.call(ctx, http.MethodGet, "/v1/backup"+c.query(), nil)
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
