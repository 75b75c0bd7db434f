package site

import (
	"fmt"

	"halden.example/bracket/internal/cluster/disk"
)

type foundCommand struct {
	Data string `required:"" placeholder:"DIR" help:"The empty folder of any one of the new cluster's servers, which may be running. It is made if need be."`
}

func (c *foundCommand) Run() error {
	if err := disk.PermitFounding(c.Data); err != nil {
		return err
	}
	fmt.Printf("The server on %s will found a new cluster, once every server in its --peers runs on an empty folder.\n", c.Data)
	return nil
}

type rollbackCommand struct {
	Data string `required:"" placeholder:"DIR" help:"The folder of any one of the servers that were put back, which may be running. If two logs conflict, this server's is kept."`
}

func (c *rollbackCommand) Run() error {
	if err := disk.PermitRollback(c.Data); err != nil {
		return err
	}
	fmt.Printf("Once the server on %s runs, its cluster will go on from the best disk in reach. Make the later changes again, revocations above all.\n", c.Data)
	return nil
}
