package cli

import (
	"context"
	"fmt"
	"slices"

	"halden.example/bracket/internal/transport/creds"
	"halden.example/bracket/internal/transport/fieldlink"
)

// UplinkFlags is embedded by the commands that run a field process.
type UplinkFlags struct {
	Server      []string `required:"" placeholder:"HOST:PORT" help:"Every server's field address."`
	Near        []string `placeholder:"HOST:PORT" help:"Those of the servers that stand in the nearest centre. Another is used only when none of these serves."`
	Credentials string   `type:"existingdir" placeholder:"DIR" help:"This process's folder from 'bracket credentials'. Needed unless every server is on loopback."`
}

// Validate is called when the flags have been parsed.
func (f *UplinkFlags) Validate() error {
	if i := slices.Index(f.NearLinks(), -1); i >= 0 {
		return fmt.Errorf("--near %s is not one of the addresses in --server", f.Near[i])
	}
	return nil
}

// NearLinks has the place of each near server in the list.
func (f *UplinkFlags) NearLinks() (links []int) {
	for _, address := range f.Near {
		links = append(links, slices.Index(f.Server, address))
	}
	return links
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
	return f.DialAsWitness(ctx, identity, nil, nil)
}

// DialAsWitness is Dial for a process that keeps a witness of the registry.
func (f *UplinkFlags) DialAsWitness(ctx context.Context, identity *creds.Identity, kept *fieldlink.Witness, keep func(*fieldlink.Witness)) *fieldlink.Links {
	if identity == nil {
		return fieldlink.DialAsWitness(ctx, f.Server, nil, kept, keep)
	}
	return fieldlink.DialAsWitness(ctx, f.Server, identity.Dialing, kept, keep)
}
