// Command bracket is every part of Bracket: server, station, client and test bench.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

var commands []kong.Option

// register adds a subcommand, so that each lives wholly in its own file.
func register(name, help string, command any) {
	commands = append(commands, kong.DynamicCommand(name, help, "", command))
}

// exitStatus ends the program with that status and no message.
type exitStatus int

func (s exitStatus) Error() string { return fmt.Sprintf("exit status %d", int(s)) }

func main() { os.Exit(run(os.Args[1:])) }

func run(args []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parser := kong.Must(&struct{}{}, append(commands,
		kong.Name("bracket"),
		kong.Description("Bounded answers, on time, over sensors that are costly to contact."),
		kong.BindTo(ctx, (*context.Context)(nil)))...)
	parsed, err := parser.Parse(args)
	if err != nil {
		parser.Errorf("%s", err)
		return 2
	}
	err = parsed.Run()
	if status, ok := errors.AsType[exitStatus](err); ok {
		return int(status)
	}
	if err != nil {
		parser.Errorf("%s", err)
		return 1
	}
	return 0
}
