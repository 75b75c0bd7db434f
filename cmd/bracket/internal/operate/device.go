package operate

import (
	"context"
	"os"
	"time"

	"halden.example/bracket/internal/field/linedevice"
	"halden.example/bracket/sensorlink"
	"halden.example/bracket/sensorlink/connect"
)

type sensorRunCommand struct {
	Station     string        `required:"" placeholder:"HOST:PORT" help:"The address that the station was given as --sensors."`
	Device      string        `required:"" placeholder:"NAME" help:"This device's name, as in the source sensor://NAME/POINT."`
	Credentials string        `type:"existingdir" placeholder:"DIR" help:"This device's folder from 'bracket credentials'. Needed unless the station is on loopback."`
	KeepAlive   time.Duration `default:"120s" help:"The longest that the network may be left idle without forgetting the way to this device."`
	InOrder     bool          `help:"State that each point's values are written in the order in which they were measured, whatever their ages say."`
}

func (c *sensorRunCommand) Run(ctx context.Context) error {
	config := connect.Config{Device: sensorlink.Config{Name: c.Device, KeepAlive: c.KeepAlive}, Station: c.Station, Credentials: c.Credentials}
	return linedevice.Run(ctx, config, c.InOrder, os.Stdin, os.Stdout)
}
