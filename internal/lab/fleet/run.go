package fleet

import (
	"context"
	"math"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/sensorlink"
	"halden.example/bracket/sensorlink/connect"
)

// startEvery paces the handshakes, so that they take about one core at each end.
const startEvery = 2 * time.Millisecond

// Share is the devices that one process runs: those of the stations that Hosts picks.
type Share struct {
	Hosts func(station int) bool
	Truth []workload.Series
	// Sockets are the field processes' addresses. The stations are dealt among them in turn.
	Sockets []string
	// Keys is the folder that IssueKeys made.
	Keys string
}

// Startup is how long it takes until every device has been switched on.
func (f *Fleet) Startup() time.Duration { return time.Duration(len(f.Devices)) * startEvery }

// Run runs a share of the devices until ctx ends.
func (f *Fleet) Run(ctx context.Context, share Share) error {
	running, ctx := errgroup.WithContext(ctx)
	for i, d := range f.Devices {
		if !share.Hosts(d.Station) {
			continue
		}
		running.Go(func() error {
			if !clock.Sleep(ctx, time.Duration(i)*startEvery) {
				return nil
			}
			return f.run(ctx, d, share)
		})
	}
	<-ctx.Done() // A share may have no devices.
	return running.Wait()
}

// run picks each true value by the station's clock as the device knows it, so it needs neither time zero nor the station's phase.
func (f *Fleet) run(ctx context.Context, d *Device, share Share) error {
	var stationTime clock.Time
	read := func(point string) (value float64, age time.Duration) {
		id, wired := d.Points[point]
		if !wired {
			return math.NaN(), 0
		}
		return share.Truth[id].At(stationTime.Sample(f.Inventory.Numbers(id).Period)), 0
	}
	return connect.Run(ctx, connect.Config{
		Device:  sensorlink.Config{Name: d.Name, Read: read},
		Station: share.Sockets[d.Station%len(share.Sockets)], Credentials: filepath.Join(share.Keys, d.Name), FixedCredentials: true,
		Prepare: func(device *sensorlink.Device, now time.Duration) bool {
			stationTime = clock.Time(device.StationTime(now))
			return true
		},
	})
}
