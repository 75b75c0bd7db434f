package main

import "halden.example/bracket/client"

// connectionFlags is embedded by every command that talks to a running cluster.
type connectionFlags struct {
	Server []string `env:"BRACKET_SERVER" default:"127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402" placeholder:"HOST:PORT" help:"Every server's HTTP address. The default is the servers of 'bracket up'."`
	Token  string   `env:"BRACKET_TOKEN" help:"Access token. Other users of this machine can see a flag, so prefer the variable."`
	CA     string   `env:"BRACKET_CA" name:"ca" placeholder:"FILE" help:"The site's certificate authority."`
}

func (f *connectionFlags) connect() (*client.Client, error) {
	return client.New(client.Config{Servers: f.Server, Token: f.Token, CAFile: f.CA})
}
