// Command prometheus plays a workload's sensors and callers against a Prometheus server, and judges its replies.
// prometheus.sh runs it beside Bracket.
package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/lab/workload"
)

type options struct {
	Workload   string `arg:"" help:"Folder of a workload without faults."`
	Listen     string `required:"" help:"Where to serve the sensors' values, as /PART/PARTS."`
	Prometheus string `required:"" help:"HOST:PORT of the server that scrapes them."`
	StartAt    int64  `required:"" help:"The workload's time zero, in Unix milliseconds."`
}

func main() {
	var o options
	parsed := kong.Parse(&o)
	parsed.FatalIfErrorf(o.run())
}

func (o options) run() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	w, err := workload.Open(o.Workload)
	if err != nil {
		return err
	}
	truth, err := w.Truth(nil)
	if err != nil {
		return err
	}
	queries, err := w.Queries()
	if err != nil {
		return err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", o.Listen)
	if err != nil {
		return err
	}
	zero := time.UnixMilli(o.StartAt)
	if time.Now().After(zero) {
		return errors.New("the workload was not read by its time zero")
	}
	server := &http.Server{Handler: exporter(w.Inventory, truth, zero), ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }() // It ends only when it is closed.
	defer func() { _ = server.Close() }()

	records := send(ctx, o.Prometheus, queries, zero)
	fmt.Print(summary(check.Run{Inventory: w.Inventory, Truth: truth, Records: records}))
	return ctx.Err()
}
