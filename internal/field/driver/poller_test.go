package driver

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/field/device"
	"halden.example/bracket/internal/field/station"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

func TestEachKindOfCauseIsLoggedOnce(t *testing.T) {
	var log strings.Builder
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&log, nil)))
	d := &driver{}
	d.host = station.NewHost(station.Config{Stations: []string{"yard"}, Driver: d})
	p := &poller{ctx: t.Context(), channels: []*channel{newChannel(0, wire.Spec{ID: "m", Max: 100, Period: time.Second, MaxRate: 1, Source: "modbus://m"})}}
	take := func(k int64, took time.Duration, cause error) {
		asked := clock.StartOf(k, time.Second)
		d.take(sample{from: p, number: k, Reply: device.Reply{Asked: asked, Answered: asked.Add(took), Readings: []device.Reading{{Err: cause}}}})
	}
	for k, cause := range []string{"port 4711 refused", "port 4712 refused", "renumbered", "port 4713 refused", "renumbered"} {
		take(int64(k), 0, errors.New(cause))
	}
	take(5, 0, nil)
	take(6, 1500*time.Millisecond, nil)
	for _, text := range []string{"refused", "renumbered", "known again", "max_rate"} {
		if n := strings.Count(log.String(), text); n != 1 {
			t.Errorf("%q is there %d times:\n%s", text, n, &log)
		}
	}
}
