package site

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/base/memory"
	"halden.example/bracket/internal/field/device"
	"halden.example/bracket/internal/field/driver"
	"halden.example/bracket/internal/field/feedsocket"
	"halden.example/bracket/internal/field/sensorsocket"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/transport/creds"
)

// deviceFlags is embedded by the commands that read real devices.
type deviceFlags struct {
	DeviceDir string        `aliases:"opcua-dir" env:"BRACKET_DEVICE_DIR,BRACKET_OPCUA_DIR" type:"path" default:"~/.config/bracket/opcua" help:"Where this machine keeps its OPC UA certificate and passwords, and what it must remember of devices. Also called --opcua-dir."`
	Wait      time.Duration `default:"5s" help:"The longest that a device may take to reply."`
}

func (f *deviceFlags) network(o device.Options) (*device.Network, error) {
	if f.Wait <= 0 {
		return nil, errors.New("--wait must be more than 0")
	}
	o.Dir, o.Wait = f.DeviceDir, f.Wait
	return device.NewNetwork(o), nil
}

type stationCommand struct {
	cli.UplinkFlags
	Station []string `placeholder:"NAME" help:"The stations to host. The default is all that the credentials name."`
	Feed    string   `placeholder:"SOCKET" env:"BRACKET_FEED" help:"Make this Unix socket, to which programs write the values of the sensors whose source is feed://KEY."`
	Sensors string   `placeholder:"HOST:PORT" env:"BRACKET_SENSORS" help:"Listen at this UDP address for the devices of the sensors whose source is sensor://DEVICE/POINT."`
	deviceFlags
	cli.LogFlags
}

func (c *stationCommand) Run(ctx context.Context) error {
	memory.CollectNearLimit(ctx)
	identity, err := c.openCredentials(ctx)
	if err != nil {
		return err
	}
	stations := slices.Compact(slices.Sorted(slices.Values(c.Station)))
	if len(stations) == 0 {
		return errors.New("name the stations to host with --station, or give a field process's --credentials")
	}
	return hostWhileNamed(ctx, identity, stations, func(ctx context.Context, stations []string) error {
		devices, err := c.network(device.Options{})
		if err != nil {
			return err
		}
		var sensors *sensorsocket.Socket
		if c.Sensors != "" {
			if sensors, err = sensorsocket.Listen(c.Sensors, identity); err != nil {
				return fmt.Errorf("--sensors %s: %w", c.Sensors, err)
			}
		}
		var feed *feedsocket.Socket
		if c.Feed != "" {
			if feed, err = feedsocket.Listen(c.Feed); err != nil {
				return fmt.Errorf("--feed %s: %w", c.Feed, err)
			}
		}
		slog.Info("station process started", "stations", len(stations), "servers", c.Server)
		witness := driver.NewWitnessFile(c.DeviceDir, stations...)
		kept := witness.Load()
		var saving sync.WaitGroup
		defer saving.Wait()
		saving.Go(func() { witness.Run(ctx) })
		driver.Run(ctx, driver.Config{
			Stations:   stations,
			Servers:    len(c.Server),
			Near:       c.NearLinks(),
			Links:      c.DialAsWitness(ctx, identity, kept, witness.Keep),
			Generation: kept.Generation,
			Devices:    devices,
			Sensors:    sensors,
			Feed:       feed,
			Dir:        c.DeviceDir,
		})
		return nil
	})
}

// hostWhileNamed hosts those of the stations that the certificate names, and starts again whenever that changes.
// Servers close a link that speaks for any other.
func hostWhileNamed(ctx context.Context, identity *creds.Identity, stations []string, host func(context.Context, []string) error) error {
	const lookEvery = time.Second
	if identity == nil {
		return host(ctx, stations)
	}
	named := func() []string {
		party := identity.Party()
		return slices.DeleteFunc(slices.Clone(stations), func(name string) bool { return !party.SpeaksFor(name) })
	}
	for ctx.Err() == nil {
		hosted := named()
		hosting, stop := context.WithCancel(ctx)
		go func() {
			defer stop()
			for clock.Sleep(hosting, lookEvery) && slices.Equal(named(), hosted) {
			}
		}()
		if len(hosted) < len(stations) {
			slog.Warn("the credentials no longer name all of this process's stations", "hosted", len(hosted), "of", len(stations))
		}
		if len(hosted) == 0 {
			<-hosting.Done()
		} else if err := host(hosting, hosted); err != nil {
			stop()
			return err
		}
	}
	return nil
}

// openCredentials also settles which stations are hosted.
func (c *stationCommand) openCredentials(ctx context.Context) (*creds.Identity, error) {
	identity, err := c.Identity(ctx)
	if identity == nil {
		return nil, err
	}
	party := identity.Party()
	if len(c.Station) == 0 {
		c.Station = party.Stations
	}
	for _, name := range c.Station {
		if !party.SpeaksFor(name) {
			return nil, fmt.Errorf("the credentials of %s do not name station %q", party.Name, name)
		}
	}
	return identity, nil
}
