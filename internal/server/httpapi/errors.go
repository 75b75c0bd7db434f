package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/cluster"
)

var (
	errDraining    = fail(http.StatusServiceUnavailable, "draining", "this server is shutting down")
	errBadToken    = fail(http.StatusUnauthorized, "unauthorized", "the token is unknown or has been revoked")
	errNoInventory = unavailable("this server has not received the inventory yet")
	errWithdrawn   = unavailable("this server is not a member of the cluster")
	errBehind      = unavailable("this server cannot confirm that its copy of the registry is the latest")
	errUnconfirmed = unavailable("the query does not fit this server's inventory, which it cannot confirm to be the latest")
)

// statusError is an api.Error with an HTTP status. A bare *api.Error means 400.
type statusError struct {
	status int
	body   api.Error
}

func (e *statusError) Error() string { return e.body.Message }

func fail(status int, code, format string, args ...any) error {
	return &statusError{status, api.Error{Code: code, Message: fmt.Sprintf(format, args...)}}
}

func mistake(code, format string, args ...any) error {
	return fail(http.StatusBadRequest, code, format, args...)
}

func conflict(format string, args ...any) error {
	return fail(http.StatusConflict, "conflict", format, args...)
}

// unavailable promises that nothing was changed, so the client may try another server.
func unavailable(why string) error {
	return fail(http.StatusServiceUnavailable, "unavailable", "%s", why)
}

func clusterError(err error) error {
	switch _, described := errors.AsType[*statusError](err); {
	case described:
		return err
	case errors.Is(err, cluster.ErrNotLeader):
		return errNoLeader
	case errors.Is(err, cluster.ErrBusy):
		return unavailable("the leader has too many changes in hand, so this one was not made")
	case errors.Is(err, cluster.ErrUnknownOutcome), errors.Is(err, cluster.ErrStopped),
		errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		return errUnknownOutcome
	default:
		return conflict("%v", err)
	}
}

func describe(err error) *statusError {
	if known, ok := errors.AsType[*statusError](err); ok {
		return known
	}
	if known, ok := errors.AsType[*api.Error](err); ok {
		return &statusError{http.StatusBadRequest, *known}
	}
	return &statusError{http.StatusInternalServerError, api.Error{Code: "internal", Message: err.Error()}}
}
