package site

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"halden.example/bracket/internal/field/feed"
	"halden.example/bracket/internal/field/mqtt"
	"halden.example/bracket/internal/field/mqttsocket"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/wire"
)

var errBeyondHeartbeat = errors.New("which is beyond its heartbeat_ms")

// brokerCheck listens as a station would, until each published sensor has had a value.
type brokerCheck struct {
	client  *mqtt.Client
	began   clock.Time
	results []checked
	// waiting is by address.
	waiting map[string][]awaited
}

type awaited struct {
	sensor    int
	from      source.Published
	heartbeat time.Duration
}

// listenToBrokers sets the results of the published sensors, and no others.
func (f *deviceFlags) listenToBrokers(ctx context.Context, specs []wire.Spec, results []checked) {
	const lookEvery = 250 * time.Millisecond
	sockets := mqttsocket.New(f.DeviceDir, f.Wait)
	sockets.SaveNothing()
	defer sockets.CloseAll()
	c := &brokerCheck{began: clock.Now(), results: results, waiting: map[string][]awaited{}}
	c.client = mqtt.New(mqtt.Config{
		Out: sockets, Memory: sockets, Put: c.put, Wait: f.Wait, Seed: rand.Uint64(), Changed: func(source.Broker, error) {}, Unused: func(string, error) {},
	})
	for i, spec := range specs {
		if from, ok := source.FedFor(spec).(source.Published); ok {
			c.waiting[from.Address()] = append(c.waiting[from.Address()], awaited{i, from, source.FeedingOf(spec).Heartbeat})
		}
	}
	c.client.Enrol(c.began, 0, specs)
	for looks := time.After(lookEvery); len(c.waiting) > 0 && ctx.Err() == nil; {
		c.client.Tick(clock.Now())
		select {
		case e := <-sockets.Events():
			c.client.Take(clock.Now(), e)
		case <-looks:
			c.giveUp(clock.Now().Sub(c.began) >= mqtt.ListensAfter+f.Wait)
			looks = time.After(lookEvery) // A look at a large site takes long, and a ticker would leave no time between them.
		}
	}
}

func (c *brokerCheck) put(now clock.Time, address string, v *feed.Value) feed.Use {
	settled := true
	for _, a := range c.waiting[address] {
		r := &c.results[a.sensor]
		switch r.took = now.Sub(c.began); {
		case v.Bad != "":
			r.Err = errors.New(v.Bad)
		case v.Age > a.heartbeat:
			r.Err, settled = fmt.Errorf("its value is stamped at least %v ago, %w", v.Age.Truncate(feed.Prompt), errBeyondHeartbeat), false
		default:
			r.Value, r.Err = a.from.Convert(v.Number)
		}
	}
	if settled {
		delete(c.waiting, address)
	}
	return feed.Sampled
}

// giveUp ends the wait for the sensors whose brokers have failed, or for all.
func (c *brokerCheck) giveUp(all bool) {
	for address, sensors := range c.waiting {
		final, cause := c.client.Why(sensors[0].from)
		if !final && !all {
			continue
		}
		for _, a := range sensors {
			if r := &c.results[a.sensor]; r.took == 0 || errors.Is(cause, mqtt.ErrOldMetrics) {
				r.Err, r.took = cause, clock.Now().Sub(c.began)
			}
		}
		delete(c.waiting, address)
	}
}
