// Package rpc is a request and its outcome, in the form that both HTTP and the links between servers carry.
package rpc

import (
	"encoding/json"
	"net/http"

	"halden.example/bracket/internal/server/registry"
)

//go:generate go tool msgp -file call.go -o codec_gen.go -io=false -tests=false
//msgp:vartuple Call Outcome
//msgp:replace registry.Hash with:[32]byte

// Call is a request that one server makes of another. The first has already checked the caller's token.
type Call struct {
	Operation string
	// Name is the last part of the path, Parameters the URL's query, and Caller the token's name.
	Name, Parameters, Caller string
	Body                     []byte
	// Token is zero if the caller needed none. The leader checks it again, since the first server
	// may be behind, and a change may wait for its turn.
	Token registry.Hash
	// Address is the caller's, as the first server saw it.
	Address string
}

// Outcome is a finished JSON response.
type Outcome struct {
	Status int
	Body   []byte
}

// OutcomeOf encodes a result, or the error if there is one.
func OutcomeOf(result any, err error) *Outcome {
	status := http.StatusOK
	if err != nil {
		failure := Describe(err)
		status, result = failure.Status, failure.Body
	}
	body, err := json.Marshal(result)
	if err != nil {
		return OutcomeOf(nil, err)
	}
	return &Outcome{status, append(body, '\n')}
}

// Into is the inverse of OutcomeOf.
func (o *Outcome) Into(result any) error {
	if o.Status == http.StatusOK {
		return json.Unmarshal(o.Body, result)
	}
	failure := &Error{Status: o.Status}
	if err := json.Unmarshal(o.Body, &failure.Body); err != nil {
		return err
	}
	return failure
}

// TooBusy is the outcome of a call that a server had no room to start.
func TooBusy() *Outcome { return OutcomeOf(nil, Unavailable("the server has too many calls in hand")) }
