package cli

import (
	"context"

	"halden.example/bracket/internal/creds"
	"halden.example/bracket/internal/fieldlink"
)

// UplinkFlags is embedded by the commands that run a field process.
type UplinkFlags struct {
	Server      []string `required:"" placeholder:"HOST:PORT" help:"Every server's field address."`
	Credentials string   `type:"existingdir" placeholder:"DIR" help:"This process's folder from 'bracket credentials'. Needed unless every server is on loopback."`
}

// Identity is nil without credentials, which only loopback allows.
func (f *UplinkFlags) Identity(ctx context.Context) (*creds.Identity, error) {
	if f.Credentials == "" {
		return nil, creds.RequireLoopback(f.Server...)
	}
	return creds.Open(ctx, f.Credentials)
}

// Dial keeps a link to each server until ctx ends.
func (f *UplinkFlags) Dial(ctx context.Context, identity *creds.Identity) *fieldlink.Links {
	if identity == nil {
		return fieldlink.Dial(ctx, f.Server, nil)
	}
	return fieldlink.Dial(ctx, f.Server, identity.Dialing)
}
