package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/server/admin"
)

// Confirmed warns if a change is in force, but some server does not have it yet.
func Confirmed(c admin.Changed) error {
	for _, w := range c.Waiting {
		fmt.Fprintln(os.Stderr, Waiting(w.Station, w.Process))
	}
	if len(c.Unconfirmed) == 0 {
		return nil
	}
	fmt.Fprintf(os.Stderr, "Not confirmed: the change is in force, but servers %v do not have it yet. They get it when they return.\n", c.Unconfirmed)
	return FellShort
}

// unconfirmedRepeat makes a change that has been carried out already fall short too, until it is confirmed. Any other error stays as it is.
func unconfirmedRepeat(err error) error {
	switch refusal, ok := errors.AsType[*api.Error](err); {
	case ok && refusal.Code == admin.NotFoundUnconfirmed:
		fmt.Fprintf(os.Stderr, "Nothing was changed: %v.\n", refusal)
	case ok && strings.HasSuffix(refusal.Message, admin.Unconfirmed):
		fmt.Fprintf(os.Stderr, "Not confirmed: %v.\n", refusal)
	default:
		return err
	}
	return FellShort
}

// Remove deletes what is at path, and prints done.
func (f *ConnectionFlags) Remove(ctx context.Context, path, done string) error {
	var changed admin.Changed
	if err := f.CallJSON(ctx, http.MethodDelete, path, nil, &changed); err != nil {
		return err
	}
	fmt.Println(done)
	return Confirmed(changed)
}
