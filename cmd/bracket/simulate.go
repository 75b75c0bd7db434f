package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"runtime/debug"
	"strconv"
	"strings"
	"time"

	"halden.example/bracket/internal/creds"
	"halden.example/bracket/internal/fieldlink"
	"halden.example/bracket/internal/sim"
	"halden.example/bracket/internal/sim/live"
	"halden.example/bracket/internal/workload"
)

func init() {
	register("simulate", "Run simulated stations and sensors against real servers.", &simulateCommand{})
}

type simulateCommand struct {
	Workload     string    `help:"Folder whose values and field faults to play. Without it, the built-in grid." type:"existingdir" placeholder:"DIR"`
	Seed         uint64    `help:"Seed of the built-in grid, and of the delays." default:"1"`
	Scale        float64   `help:"Size of the built-in grid; 1 is 100,000 sensors." default:"1"`
	Server       []string  `help:"Field addresses of all the servers." required:"" placeholder:"HOST:PORT"`
	StartAt      int64     `help:"The workload's time zero; by default, now. Give every part the same." placeholder:"UNIX_MS" xor:"start"`
	StartOnStdin bool      `help:"Once loaded, read the time zero from standard input, as one line of Unix milliseconds." xor:"start"`
	Part         fieldPart `help:"Host every Nth station, starting with the ith." default:"1/1" placeholder:"i/N"`
	Listen       string    `help:"Address for GET /field. On loopback it also serves POST /cut." placeholder:"HOST:PORT"`
	Credentials  string    `help:"Folder of this process's credentials; needed unless the servers are on loopback." type:"existingdir" placeholder:"DIR"`
	Record       string    `help:"File in which to note every acknowledged report." type:"path" placeholder:"FILE"`
}

// fieldPart is one of several processes that share a simulated field.
type fieldPart struct{ index, of int }

func (p *fieldPart) UnmarshalText(text []byte) error {
	index, of, _ := strings.Cut(string(text), "/")
	var errIndex, errOf error
	p.index, errIndex = strconv.Atoi(index)
	p.of, errOf = strconv.Atoi(of)
	if errIndex != nil || errOf != nil || p.index < 1 || p.index > p.of {
		return fmt.Errorf("%q is not i/N with i from 1 to N, such as 2/4", text)
	}
	return nil
}

func (p *fieldPart) hosts(station int) bool { return station%p.of == p.index-1 }

func (c *simulateCommand) Run(ctx context.Context) error {
	secure, err := c.dialing(ctx)
	if err != nil {
		return err
	}
	config, err := c.load()
	if err != nil {
		return err
	}
	debug.FreeOSMemory() // Loading leaves much garbage, and many parts may share a machine.
	fmt.Println("ready")
	start, err := c.timeZero(ctx)
	if err != nil {
		return err
	}
	process, err := live.New(config, fieldlink.Dial(ctx, c.Server, secure), start, c.Record)
	if err != nil {
		return err
	}
	if c.Listen != "" {
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", c.Listen)
		if err != nil {
			return err
		}
		onLoopback := creds.RequireLoopback(c.Listen) == nil
		controls := &http.Server{Handler: process.Handler(onLoopback), ReadHeaderTimeout: 5 * time.Second}
		defer func() { _ = controls.Close() }()
		go func() { _ = controls.Serve(listener) }()
	}
	return process.Run(ctx)
}

func (c *simulateCommand) timeZero(ctx context.Context) (time.Time, error) {
	if !c.StartOnStdin {
		return time.UnixMilli(cmp.Or(c.StartAt, time.Now().UnixMilli())), nil
	}
	var ms int64
	read := make(chan error, 1)
	go func() {
		_, err := fmt.Scanln(&ms)
		read <- err
	}()
	select {
	case <-ctx.Done():
		return time.Time{}, ctx.Err()
	case err := <-read:
		if err != nil {
			return time.Time{}, fmt.Errorf("reading the time zero from standard input: %w", err)
		}
		return time.UnixMilli(ms), nil
	}
}

func (c *simulateCommand) dialing(ctx context.Context) (func() *tls.Config, error) {
	if c.Credentials == "" {
		return nil, creds.RequireLoopback(c.Server...)
	}
	identity, err := creds.Open(ctx, c.Credentials)
	if err != nil {
		return nil, err
	}
	return identity.Dialing, nil
}

func (c *simulateCommand) load() (sim.Config, error) {
	w, err := workload.Choose(c.Workload, c.Seed, workload.Options{Scale: c.Scale})
	if err != nil {
		return sim.Config{}, err
	}
	truth, errTruth := w.Truth(c.Part.hosts)
	faults, errFaults := w.Faults()
	return sim.Config{
		Inventory: w.Inventory, Truth: truth, Faults: faults, Hosts: c.Part.hosts,
		Servers: len(c.Server), Seed: c.Seed<<32 + uint64(c.Part.index),
	}, errors.Join(errTruth, errFaults)
}
