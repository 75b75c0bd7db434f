// Command bracket is every part of Bracket: server, station, client and test bench.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"syscall"
	_ "time/tzdata" // The image has no zone files.

	"github.com/alecthomas/kong"

	"halden.example/bracket/cmd/bracket/internal/ask"
	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/cmd/bracket/internal/lab"
	"halden.example/bracket/cmd/bracket/internal/operate"
	"halden.example/bracket/cmd/bracket/internal/site"
)

// askingCommands are all that a query needs. Scripts start this program for each query,
// and preparing the flags of every other command would take half of its time.
type askingCommands struct {
	Ask ask.Commands `embed:"" group:"Asking questions:"`

	VersionFlag kong.VersionFlag `name:"version" help:"Print the version of this program."`
}

type commands struct {
	Asking  askingCommands   `embed:""`
	Operate operate.Commands `embed:"" group:"Operating a cluster:"`
	Site    site.Commands    `embed:"" group:"Running a site's machines:"`
	Lab     lab.Commands     `embed:"" group:"Simulating and measuring:"`
	Version versionCommand   `cmd:"" help:"Print the version of this program."`
}

// services are the commands that must go on whatever becomes of their log or their terminal.
var services = []string{"server", "station", "proxy", "publish", "sensor run", "simulate"}

// launchers start services, which a hangup would leave behind.
var launchers = []string{"up", "bench", "hosts run"}

func main() { os.Exit(int(run(os.Args[1:]))) }

func newParser(ctx context.Context, args ...string) *kong.Kong {
	var grammar any = &commands{}
	if len(args) > 0 && args[0] == "query" {
		grammar = &askingCommands{}
	}
	return kong.Must(grammar, append(cli.Paths(),
		cli.Durations(),
		kong.Name("bracket"),
		kong.Description("Bounded answers, on time, over sensors that are costly to contact."),
		kong.Vars{"version": version()},
		kong.BindTo(ctx, (*context.Context)(nil)))...)
}

func run(args []string) cli.ExitStatus {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parser := newParser(ctx, args...)
	parsed, err := parser.Parse(args)
	if err != nil {
		parser.Errorf("%s\nAdd --help to see the commands and flags.", err)
		return cli.Misused
	}
	report := func(err error) { parser.Errorf("%s", err) }
	if slices.Contains(launchers, parsed.Selected().Path()) && !signal.Ignored(syscall.SIGHUP) { // It is ignored under nohup.
		onHangup(stop)
	} else if slices.Contains(services, parsed.Selected().Path()) {
		onHangup(func() { slog.Info("ignored SIGHUP: credentials are reread without it, and SIGTERM stops this program") })
		signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // Otherwise a log collector that exits ends the program.
		queue := cli.NewLogQueue(os.Stderr)
		defer queue.Close()
		log.SetOutput(queue)
		parser.Stderr = queue
		if slices.ContainsFunc(parsed.Flags(), func(f *kong.Flag) bool { return f.Name == "log-format" && parsed.FlagValue(f) == "json" }) {
			queue.WriteJSON()
			report = func(err error) { slog.Error("stopped", "cause", err) }
		}
	}
	err = parsed.Run()
	if status, ok := errors.AsType[cli.ExitStatus](err); ok {
		return status
	}
	if cli.IsUnauthorized(err) {
		err = fmt.Errorf("%w\nSet BRACKET_TOKEN, or unset it and run `bracket login` if the site has single sign-on", err)
	}
	if err != nil {
		report(err)
		return cli.Failed
	}
	return 0
}

func onHangup(react func()) {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	go func() {
		for range hangups {
			react()
		}
	}()
}
