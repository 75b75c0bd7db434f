package operate

import (
	"context"
	"fmt"
	"net/http"
	"net/url"

	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/server/admin"
)

type sensorCommand struct {
	Device sensorRunCommand `cmd:"" name:"run" default:"withargs" help:"Run one device on the sensor link, with its values as JSON lines on standard input. The word run may be left out."`
	Out    sensorOutCommand `cmd:"" help:"Take a sensor out of service. It then counts at its physical limits, unless a query skips it."`
	In     sensorInCommand  `cmd:"" help:"Put a sensor back in service."`
}

type sensorFlags struct {
	cli.ConnectionFlags
	ID string `arg:"" help:"The sensor."`
}

func (f *sensorFlags) mark(ctx context.Context, method string, body any, state string) error {
	var changed admin.Changed
	if err := f.CallJSON(ctx, method, "/v1/out-of-service/"+url.PathEscape(f.ID), body, &changed); err != nil {
		return err
	}
	fmt.Printf("Inventory version %d: %s is %s.\n", changed.InventoryVersion, f.ID, state)
	return cli.Confirmed(changed)
}

type sensorOutCommand struct {
	sensorFlags
	Reason string `required:"" help:"Why, for whoever looks next."`
}

func (c *sensorOutCommand) Run(ctx context.Context) error {
	return c.mark(ctx, http.MethodPut, admin.OutOfService{Reason: c.Reason}, "out of service")
}

type sensorInCommand struct{ sensorFlags }

func (c *sensorInCommand) Run(ctx context.Context) error {
	return c.mark(ctx, http.MethodDelete, nil, "in service")
}
