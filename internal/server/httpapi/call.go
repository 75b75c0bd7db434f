package httpapi

import "halden.example/bracket/internal/server/registry"

//go:generate go tool msgp -file call.go -o codec_gen.go -io=false -tests=false
//msgp:tuple Call Outcome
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
}

// Outcome is a finished JSON response.
type Outcome struct {
	Status int
	Body   []byte
}
