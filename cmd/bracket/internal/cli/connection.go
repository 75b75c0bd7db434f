package cli

import (
	"context"
	"encoding/json"
	"errors"

	"halden.example/bracket/api"
	"halden.example/bracket/client"
)

// ConnectionFlags is embedded by every command that talks to a running cluster.
type ConnectionFlags struct {
	Server []string `env:"BRACKET_SERVER" default:"127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402" placeholder:"HOST:PORT" help:"Every server's HTTP address. The default is the servers of 'bracket up'."`
	Near   []string `env:"BRACKET_NEAR" placeholder:"HOST:PORT" help:"Those of the servers that stand in this centre, and are asked first."`
	Token  string   `env:"BRACKET_TOKEN" help:"Access token. Other users of this machine can see a flag, so prefer the variable."`
	CA     string   `env:"BRACKET_CA" name:"ca" placeholder:"FILE" help:"The site's certificate authority."`
	StreamFlag
}

// StreamFlag is embedded by every command that makes a client.
type StreamFlag struct {
	NoStream bool `env:"BRACKET_NO_STREAM" help:"Send each query as a POST /v1/query, and not on a stream. Only load and bench use one."`
}

// Connect returns a client, which the caller must close.
func (f *ConnectionFlags) Connect() (*client.Client, error) {
	config, err := f.Config()
	if err != nil {
		return nil, err
	}
	return client.New(config)
}

// Config has the user's sign-in, unless a token was given.
func (f *ConnectionFlags) Config() (config client.Config, err error) {
	config = client.Config{Servers: f.Server, Near: f.Near, Token: f.Token, CAFile: f.CA, NoStream: f.NoStream}
	if f.Token == "" {
		config.Token, err = f.SavedToken()
	}
	return config, err
}

// IsUnauthorized reports whether a server got no token, or one that it does not honour.
func IsUnauthorized(err error) bool {
	answer, ok := errors.AsType[*api.Error](err)
	return ok && answer.Code == "unauthorized"
}

// Call makes one request of whichever server can take it.
func (f *ConnectionFlags) Call(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	cluster, err := f.Connect()
	if err != nil {
		return nil, err
	}
	defer cluster.Close()
	return cluster.Call(ctx, method, path, body)
}

// CallJSON sends a request that is nil, bytes or a value for JSON, and decodes the result.
func (f *ConnectionFlags) CallJSON(ctx context.Context, method, path string, request, result any) (err error) {
	body, raw := request.([]byte)
	if !raw && request != nil {
		if body, err = json.Marshal(request); err != nil {
			return err
		}
	}
	response, err := f.Call(ctx, method, path, body)
	if err != nil {
		return unconfirmedRepeat(err)
	}
	return json.Unmarshal(response, result)
}
