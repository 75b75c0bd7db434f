package main

import (
	"context"

	"halden.example/bracket/internal/creds"
	"halden.example/bracket/internal/fieldlink"
)

// uplinkFlags is embedded by the commands that run a field process.
type uplinkFlags struct {
	Server      []string `required:"" placeholder:"HOST:PORT" help:"Every server's field address."`
	Credentials string   `type:"existingdir" placeholder:"DIR" help:"This process's folder from 'bracket credentials'. Needed unless every server is on loopback."`
}

// identity is nil without credentials, which only loopback allows.
func (f *uplinkFlags) identity(ctx context.Context) (*creds.Identity, error) {
	if f.Credentials == "" {
		return nil, creds.RequireLoopback(f.Server...)
	}
	return creds.Open(ctx, f.Credentials)
}

func (f *uplinkFlags) dial(ctx context.Context, identity *creds.Identity) *fieldlink.Links {
	if identity == nil {
		return fieldlink.Dial(ctx, f.Server, nil)
	}
	return fieldlink.Dial(ctx, f.Server, identity.Dialing)
}
