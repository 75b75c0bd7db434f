package site

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"

	"halden.example/bracket/api"
	"halden.example/bracket/client"
	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/server/publish"
	"halden.example/bracket/internal/server/publish/board"
	"halden.example/bracket/internal/transport/creds"
)

type publishCommand struct {
	Points    string   `required:"" placeholder:"FILE" help:"CSV with the columns question, group and, for Modbus, address."`
	Modbus    string   `placeholder:"HOST:PORT" help:"Where to serve Modbus TCP. Without --allow, only this machine can read it."`
	Allow     []string `placeholder:"ADDRESS" help:"The IP addresses or networks of Modbus masters on other machines."`
	MQTT      string   `name:"mqtt" placeholder:"URL" help:"The broker, as mqtt://HOST[:PORT]/TOPIC. It uses TLS, unless you add ?security=none."`
	DeviceDir string   `env:"BRACKET_DEVICE_DIR" type:"path" default:"~/.config/bracket/opcua" help:"The folder whose mqtt/HOST has the broker's authority and password."`
	TokenFile string   `placeholder:"FILE" help:"A file that holds a reader's token, in place of --token. A new token needs no restart."`
	Check     bool     `help:"Print what each point would say now, and exit."`
	cli.ConnectionFlags
	cli.LogFlags

	outlet *publish.Outlet
	broker *publish.Broker
}

func (c *publishCommand) prepare() (_ []publish.Row, err error) {
	switch {
	case c.Modbus == "" && c.MQTT == "":
		return nil, errors.New("say where to publish, with --modbus, --mqtt or both")
	case c.Modbus != "":
		if c.outlet, err = publish.NewOutlet(c.Modbus, c.Allow); err != nil {
			return nil, err
		}
	}
	if c.MQTT != "" {
		if c.broker, err = publish.NewBroker(c.MQTT, c.DeviceDir); err != nil {
			return nil, err
		}
	}
	file, err := os.ReadFile(c.Points)
	if err != nil {
		return nil, err
	}
	rows, err := publish.ReadPoints(bytes.NewReader(file), c.outlet != nil)
	return rows, c.inFile(err)
}

func (c *publishCommand) inFile(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", c.Points, err)
}

func (c *publishCommand) Run(ctx context.Context) error {
	rows, err := c.prepare()
	if err != nil {
		return err
	}
	cluster, err := c.Connect()
	if err != nil {
		return err
	}
	defer cluster.Close()
	reader := &tokenReader{file: c.TokenFile, site: cluster}
	defer reader.close()
	if _, err := reader.client(); err != nil {
		return err
	}
	follower := publish.NewFollower(reader.get, rows, reader.eachServer()...)
	// A site that is still starting must not keep this from it, but a mistake in the token or the file does.
	if err := follower.Poll(ctx); err != nil && (c.Check || cli.IsUnauthorized(err)) {
		return err
	} else if c.Check {
		c.print(follower, rows)
		return c.inFile(follower.Missing(board.NoQuestion, board.NoGroup))
	} else if err := follower.Missing(board.NoQuestion); err != nil {
		return c.inFile(err)
	}
	return c.serve(ctx, follower)
}

func (c *publishCommand) serve(ctx context.Context, follower *publish.Follower) error {
	if c.outlet != nil {
		stop, err := c.outlet.Serve(follower)
		if err != nil {
			return err
		}
		defer func() { _ = stop() }() // The process is ending.
	}
	var sending sync.WaitGroup
	if c.broker != nil {
		sending.Go(func() { c.broker.Send(ctx, follower) })
	}
	follower.Follow(ctx)
	sending.Wait()
	return nil
}

func (c *publishCommand) print(follower *publish.Follower, rows []publish.Row) {
	fmt.Printf("Points: %d.\n", len(rows))
	cli.PrintTable("QUESTION\tGROUP\tUNIT_ID\tREGISTERS\tSTATE\tVALUE", cli.RowsOf(rows, len(rows), func(row publish.Row) []any {
		reading, _ := follower.Read(row.Point)
		low, high := reading.Floats()
		unit, registers, value := "-", "-", floatText(low)+" to "+floatText(high)+" "+reading.Unit
		if c.outlet != nil {
			unit, registers = fmt.Sprint(row.Unit), fmt.Sprint(row.Address, "-", row.Address+board.BlockSize-1)
		}
		if reading.State == api.StateUnknown {
			value = string(reading.Cause)
		}
		return []any{row.Question, row.Group, unit, registers, reading.State, value}
	}))
}

func floatText(v float32) string { return strconv.FormatFloat(float64(v), 'f', -1, 32) }

// tokenReader calls the site with the token that its file now holds, or with the site's own if it has no file.
type tokenReader struct {
	file string
	site *client.Client

	mu      sync.Mutex
	token   string
	current *client.Client
}

func (r *tokenReader) get(ctx context.Context, path string) ([]byte, error) {
	cluster, err := r.client()
	if err != nil {
		return nil, err
	}
	return cluster.Call(ctx, http.MethodGet, path, nil)
}

func (r *tokenReader) eachServer() (each []publish.Get) {
	for i := range r.site.Servers() {
		each = append(each, func(ctx context.Context, path string) ([]byte, error) {
			cluster, err := r.client()
			if err != nil {
				return nil, err
			}
			return cluster.CallServer(ctx, i, http.MethodGet, path, nil)
		})
	}
	return each
}

func (r *tokenReader) client() (*client.Client, error) {
	if r.file == "" {
		return r.site, nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	token, err := creds.ReadPassword(r.file)
	if token = strings.TrimSpace(token); err == nil && token == "" {
		err = fmt.Errorf("%s holds no token", r.file)
	}
	if err == nil && token != r.token {
		r.close()
		r.token, r.current = token, r.site.WithToken(token)
		slog.Info("read a token", "file", r.file)
	}
	return r.current, err
}

func (r *tokenReader) close() {
	if r.current != nil {
		r.current.Close()
	}
}
