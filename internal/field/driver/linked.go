package driver

import (
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"

	"halden.example/bracket/internal/field/hub"
	"halden.example/bracket/internal/field/sensorsocket"
	"halden.example/bracket/internal/model/clock"
)

// startHub returns the devices' datagrams, or nil if there is no socket for them.
func (d *driver) startHub() <-chan sensorsocket.Datagram {
	mistaken, refused := sparingly(slog.Warn), sparingly(slog.Warn)
	d.hub = hub.New(hub.Config{Stations: len(d.Stations), Host: d.host, Seed: rand.Uint64(), Warn: func(cause error) {
		mistaken("something on the sensor link was not used", "cause", cause)
	}})
	if d.Sensors == nil {
		return nil
	}
	var logging sync.Mutex
	d.running.Go(func() {
		d.Sensors.Run(d.ctx, func(from net.Addr, cause error) {
			logging.Lock()
			defer logging.Unlock()
			refused("a device's handshake failed", "from", from, "cause", cause)
		})
	})
	return d.Sensors.Inbox()
}

// takeDatagrams also takes those that are waiting, so that they share one look at their stations.
func (d *driver) takeDatagrams(first sensorsocket.Datagram) {
	const most = 512
	d.hub.Receive(clock.Now(), first.From, first.Data)
	for range min(len(d.Sensors.Inbox()), most) {
		next := <-d.Sensors.Inbox()
		d.hub.Receive(clock.Now(), next.From, next.Data)
	}
}
