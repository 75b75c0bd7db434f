package httpapi

import (
	"net/http"
	"strconv"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

// A server is unready after only 40 ms without word from a majority, so that a query can go elsewhere in time.
// A copy has no deadline, and waits up to stallWait for such a moment to pass.
const stallWait, stallPoll = 400 * time.Millisecond, 10 * time.Millisecond

// currentState is this server's copy of the registry. With allow_stale it is given even when it may be behind,
// which is how to save it from a cluster that has lost its majority.
func (h *Handler) currentState(r *http.Request) (*registry.State, error) {
	return h.stateUnless(r, rpc.Parameters{}, h.catchUp(r))
}

// catchUp returns why this server's copy of the registry may be behind, or nil.
func (h *Handler) catchUp(r *http.Request) error {
	for waited := time.Duration(0); waited < stallWait && !h.ready() && clock.Sleep(r.Context(), stallPoll); {
		waited += stallPoll
	}
	unready := h.unready()
	if unready == nil && !h.Admin.AwaitLeader(r.Context()) {
		unready = rpc.Unavailable("this server does not hear the registry's leader, or cannot keep up with it, so its copy may be behind")
	}
	if unready == nil { // Its readiness may be from before a pause.
		unready = h.Admin.Peers.CatchUp(r.Context())
	}
	return unready
}

// stateUnless is currentState, given why this server's copy may be behind.
func (h *Handler) stateUnless(r *http.Request, parameters rpc.Parameters, unready error) (*registry.State, error) {
	var allowStale bool
	parameters["allow_stale"] = &allowStale
	if err := parameters.Read(r.URL.RawQuery); err != nil {
		return nil, err
	}
	if unready == nil || !allowStale {
		return h.Registry.State(), unready
	}
	state, err := h.Admin.StateOnDisk(r.Context())
	if err == nil && state.InventoryVersion == 0 {
		return nil, unready // Another server may have one.
	}
	return state, err
}

func (h *Handler) exportInventory(w http.ResponseWriter, r *http.Request, _ *registry.Token) error {
	state, err := h.currentState(r)
	if err != nil {
		return err
	}
	file := startDownload(w, "text/csv; charset=utf-8")
	if r.Method != http.MethodHead && sheet.Export(file, state.Site, state.Point(h.Cluster.Status().Cluster)) != nil {
		panic(http.ErrAbortHandler) // A cut-off file must not look whole.
	}
	return nil
}

// TokenList is the result of GET /v1/tokens. It has no hashes.
type TokenList struct {
	Tokens []registry.Token `json:"tokens"`
}

func (h *Handler) listTokens(w http.ResponseWriter, r *http.Request, _ *registry.Token) error {
	state, err := h.currentState(r)
	if err != nil {
		return err
	}
	list := TokenList{[]registry.Token{}}
	for _, token := range state.AllTokens() {
		list.Tokens = append(list.Tokens, token.Shown())
	}
	writeJSON(w, list)
	return nil
}

func (h *Handler) backUp(w http.ResponseWriter, r *http.Request, _ *registry.Token) error {
	state, err := h.currentState(r)
	if err != nil {
		return err
	}
	saved, err := h.Admin.Backup(state)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Length", strconv.Itoa(saved.Size))
	if file := startDownload(w, "application/json"); r.Method != http.MethodHead {
		_ = saved.Save(file) // A failed write means that the client has gone.
	}
	return nil
}
