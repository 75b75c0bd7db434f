package driver

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/custody"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestOnlyASharedStationStopsPollingWhenNoServerIsHeard(t *testing.T) {
	for name, shared := range map[string]bool{"shared": true, "alone": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, sources := twoPoints["Modbus"](t)
			holder := custody.NewHolder(custody.Claimant{})
			holder.Open(&custody.Link{Deaf: true})
			go holder.Run(t.Context())
			l := startStationWith(t, Config{Custody: holder})
			l.enrol(sources[0])
			l.stream(0)
			if l.await(0, 10, nil); shared {
				l.order(wire.Order{Contested: true})
			}
			time.Sleep(custody.Lease + time.Second)
			testtool.Eventually(t, "it polls only if it is alone", func() bool {
				before := l.devices.Traffic().Requests
				time.Sleep(5 * period)
				return (l.devices.Traffic().Requests == before) == shared
			})
		})
	}
}
