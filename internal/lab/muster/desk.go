// Package muster makes the hosts of a run on separate machines start together, log their faults, and hand in their results.
// They exchange only readiness, times and files.
package muster

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"halden.example/bracket/internal/lab/hostlog"
	"halden.example/bracket/internal/lab/launch"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/transport/creds"
)

// portOffset is how far above the servers' HTTP port the first sender listens by TCP, and each server for pings by UDP.
const portOffset = 60

const pollEvery = 50 * time.Millisecond

// resultFiles are all that a host can hand in. Its events come last, since they tell the judge that it took part.
var resultFiles = []string{launch.LogFile, launch.RecordFile, launch.TotalsFile, launch.RepliesFile, launch.LateFile, launch.CPUFile, launch.EventsFile}

// Desk is the first sender's end of the exchange.
type Desk struct {
	hosts   launch.Hosts
	results string
	server  *http.Server

	announced chan struct{}
	schedule  hostlog.Schedule

	// loaded and done have the names of the hosts that have said so.
	loaded, done sync.Map
}

// OpenDesk listens for the other hosts. The caller must call Close.
func (m *Member) OpenDesk(ctx context.Context) (*Desk, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", net.JoinHostPort(m.Listen, strconv.Itoa(m.Port+portOffset)))
	if err != nil {
		return nil, err
	}
	d := &Desk{hosts: m.Hosts, results: m.Results, announced: make(chan struct{})}
	routes := http.NewServeMux()
	routes.Handle("GET /clock", d.from(func(launch.Host, *http.Request) (any, error) { return time.Now(), nil }))
	routes.Handle("POST /loaded", d.from(d.awaitSchedule))
	routes.Handle("PUT /results/{file}", d.from(d.receive))
	routes.Handle("POST /done", d.from(func(host launch.Host, _ *http.Request) (any, error) {
		d.done.Store(host.Name, true)
		return nil, nil
	}))
	d.server = &http.Server{Handler: routes, ReadHeaderTimeout: time.Minute}
	go func() { _ = d.server.Serve(tls.NewListener(listener, anyParty(m.identity))) }()
	return d, nil
}

// anyParty admits the site's servers and field processes alike.
func anyParty(identity *creds.Identity) *tls.Config {
	stations := identity.Listening(creds.Stations)
	return &tls.Config{MinVersion: tls.VersionTLS13, GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		config, err := stations.GetConfigForClient(hello)
		if err != nil {
			return nil, err
		}
		config.VerifyConnection = func(state tls.ConnectionState) error {
			if identity.Revoked(state) {
				return errors.New("the certificate is revoked")
			}
			return nil
		}
		return config, nil
	}}
}

// from knows a host by its certificate, so that none can speak for another.
func (d *Desk) from(handle func(launch.Host, *http.Request) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		host, listed := d.hosts.Find(creds.PartyOf(*r.TLS).Name)
		if !listed {
			http.Error(w, "this host is not in the first sender's list", http.StatusForbidden)
		} else if reply, err := handle(host, r); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		} else {
			_ = json.NewEncoder(w).Encode(reply)
		}
	}
}

func (d *Desk) awaitSchedule(host launch.Host, r *http.Request) (any, error) {
	d.loaded.Store(host.Name, true)
	select {
	case <-d.announced:
		return d.schedule, nil
	case <-r.Context().Done():
		d.loaded.Delete(host.Name)
		return nil, r.Context().Err()
	}
}

func (d *Desk) receive(host launch.Host, r *http.Request) (any, error) {
	extension := "." + r.PathValue("file")
	if !slices.Contains(resultFiles, extension) {
		return nil, errors.New("that is not a kind of result")
	}
	file, err := renameio.NewPendingFile(host.File(d.results, extension), renameio.WithTempDir(d.results))
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Cleanup() }()
	if _, err := io.Copy(file, r.Body); err != nil {
		return nil, err
	}
	return nil, file.CloseAtomicallyReplace()
}

func (d *Desk) absentFrom(present *sync.Map) (names []string) {
	for _, host := range d.hosts {
		if _, is := present.Load(host.Name); !is && !host.Leads() {
			names = append(names, host.Name)
		}
	}
	return names
}

// AwaitLoaded returns once every host is loaded, or else names those that were not when ctx ended.
func (d *Desk) AwaitLoaded(ctx context.Context) (missing []string) {
	for len(d.absentFrom(&d.loaded)) > 0 && clock.Sleep(ctx, pollEvery) {
	}
	return d.absentFrom(&d.loaded)
}

// Announce may be called once. A host that asks later gets the same schedule.
func (d *Desk) Announce(schedule hostlog.Schedule) {
	d.schedule = schedule
	close(d.announced)
}

// AwaitResults returns once every host has handed in its own, or none has for that long.
func (d *Desk) AwaitResults(ctx context.Context, patience time.Duration) {
	clock.Sleep(ctx, time.Until(d.schedule.End))
	for left, since := len(d.hosts), time.Now(); left > 0 && time.Since(since) < patience && clock.Sleep(ctx, pollEvery); {
		if now := len(d.absentFrom(&d.done)); now < left {
			left, since = now, time.Now()
		}
	}
}

// Close lets the last replies leave.
func (d *Desk) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = d.server.Shutdown(ctx)
	_ = d.server.Close()
}
