package operate

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"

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

func (f *sensorFlags) mark(ctx context.Context, method, reason, state string) error {
	var changed admin.Changed
	var body any
	path := "/v1/out-of-service/" + url.PathEscape(f.ID)
	switch {
	case method == http.MethodPut && strings.TrimSpace(reason) == "":
		return errors.New("a sensor that is taken out of service needs a reason")
	case f.ID == "." || f.ID == ".." || f.ID == "/": // No path can end in these.
		method, path = http.MethodPost, "/v1/inventory/set"
		body = admin.Assignment{Where: fmt.Sprintf("{id=%q}", f.ID), Set: map[string]string{"out_of_service": reason}}
	case method == http.MethodPut:
		body = admin.OutOfService{Reason: reason}
	}
	if err := f.CallJSON(ctx, method, path, body, &changed); err != nil {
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
	return c.mark(ctx, http.MethodPut, c.Reason, "out of service")
}

type sensorInCommand struct{ sensorFlags }

func (c *sensorInCommand) Run(ctx context.Context) error {
	return c.mark(ctx, http.MethodDelete, "", "in service")
}
