// Command bracket is every part of Bracket: server, station, client and test bench.
package main

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"halden.example/bracket/cmd/bracket/internal/ask"
	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/cmd/bracket/internal/lab"
	"halden.example/bracket/cmd/bracket/internal/operate"
	"halden.example/bracket/cmd/bracket/internal/site"
)

type commands struct {
	Ask     ask.Commands     `embed:"" group:"Asking questions:"`
	Operate operate.Commands `embed:"" group:"Operating a cluster:"`
	Site    site.Commands    `embed:"" group:"Running a site's machines:"`
	Lab     lab.Commands     `embed:"" group:"Simulating and measuring:"`
	Version versionCommand   `cmd:"" help:"Print the version of this program."`
}

func main() { os.Exit(int(run(os.Args[1:]))) }

func run(args []string) cli.ExitStatus {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parser := kong.Must(&commands{},
		kong.Name("bracket"),
		kong.Description("Bounded answers, on time, over sensors that are costly to contact."),
		kong.BindTo(ctx, (*context.Context)(nil)))
	parsed, err := parser.Parse(args)
	if err != nil {
		parser.Errorf("%s", err)
		return cli.Misused
	}
	err = parsed.Run()
	if status, ok := errors.AsType[cli.ExitStatus](err); ok {
		return status
	}
	if err != nil {
		parser.Errorf("%s", err)
		return cli.Failed
	}
	return 0
}
