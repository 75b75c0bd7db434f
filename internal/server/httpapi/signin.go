package httpapi

import (
	"context"
	"encoding/json"
	"net/http"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/server/signin"
)

// Strangers must not flood the provider through a server. These limits let a shift of sixty sign in at once behind one proxy.
const signInStepsPerSecond, signInStepsAtOnce, signInAddresses = 20, 200, 4096

var errNoProvider = rpc.Fail(http.StatusNotFound, "no_provider", "this server has no --oidc-issuer, so nobody can sign in: ask an administrator for a token")

// SignInOffer is the result of GET /v1/sign-in.
type SignInOffer struct {
	Offered bool `json:"offered"`
}

// RoleList is the result of GET /v1/roles.
type RoleList struct {
	Roles registry.Mappings `json:"roles"`
}

// signInStep serves a caller who has no token yet.
type signInStep func(r *http.Request, body []byte) (any, error)

func (h *Handler) routeSignIn() {
	callers, _ := lru.New[string, *rate.Limiter](signInAddresses) // Only a size below one fails.
	for pattern, step := range map[string]signInStep{
		"POST /v1/sign-in/browser": h.startInBrowser, "POST /v1/sign-in/device": h.startOnDevice, admin.SignIn: h.finishSignIn,
	} {
		h.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			h.active.Add(1)
			defer h.active.Add(-1)
			writeOutcome(w, rpc.OutcomeOf(h.takeStep(w, r, step, callers)))
		})
	}
	h.mux.HandleFunc("GET /v1/sign-in", func(w http.ResponseWriter, _ *http.Request) { writeJSON(w, SignInOffer{h.Provider != nil}) })
	h.route("GET /v1/me", registry.Reader, func(w http.ResponseWriter, _ *http.Request, who *registry.Token) error {
		writeJSON(w, who.Shown())
		return nil
	})
	h.route("GET /v1/roles", registry.Admin, h.listRoles)
	h.routeToLeader(admin.SignOut, registry.Reader, 0)
	h.routeToLeader(admin.MapRole, registry.Admin, maxBodyBytes)
	h.routeToLeader(admin.UnmapRole, registry.Admin, 0)
}

func (h *Handler) takeStep(w http.ResponseWriter, r *http.Request, step signInStep, callers *lru.Cache[string, *rate.Limiter]) (any, error) {
	if fromAnotherOrigin(r) {
		h.noteDenial(r, errCrossOrigin)
		return nil, errCrossOrigin
	}
	if h.Provider == nil {
		return nil, errNoProvider
	}
	limiter, known := callers.Get(addressOf(r))
	if !known {
		limiter = rate.NewLimiter(signInStepsPerSecond, signInStepsAtOnce)
		callers.Add(addressOf(r), limiter)
	}
	if !limiter.Allow() {
		return nil, rpc.Unavailable("too many sign-ins come from this address, so try again in a moment")
	}
	body, err := readBody(w, r, maxBodyBytes)
	if err != nil {
		return nil, err
	}
	return step(r, body)
}

func (h *Handler) startInBrowser(r *http.Request, body []byte) (any, error) {
	var wanted signin.Browser
	if err := rpc.DecodeJSON(body, &wanted); err != nil {
		return nil, err
	}
	page, err := h.Provider.StartInBrowser(r.Context(), wanted)
	h.noteFailedSignIn(r, "", err)
	return map[string]string{"url": page}, err
}

func (h *Handler) startOnDevice(r *http.Request, _ []byte) (any, error) {
	started, err := h.Provider.StartOnDevice(r.Context())
	h.noteFailedSignIn(r, "", err)
	return started, err
}

func (h *Handler) finishSignIn(r *http.Request, body []byte) (any, error) {
	var proof signin.Proof
	if err := rpc.DecodeJSON(body, &proof); err != nil {
		return nil, err
	}
	// A code works only once, so a server that could not give a token leaves it for another.
	if err := h.catchUp(r); err != nil {
		return nil, err
	}
	person, err := h.Provider.Finish(r.Context(), proof)
	if err != nil {
		h.noteFailedSignIn(r, "", err)
		return nil, err
	}
	signedIn, err := h.mint(r.Context(), person, addressOf(r))
	h.noteFailedSignIn(r, person.Name, err)
	return signedIn, err
}

func (h *Handler) mint(ctx context.Context, person *signin.Person, address string) (signedIn admin.SignedIn, _ error) {
	body, err := json.Marshal(person)
	if err != nil {
		return signedIn, err
	}
	outcome := h.Admin.Peers.AtLeader(ctx, &rpc.Call{Operation: admin.SignIn, Name: person.Name, Caller: person.Name, Body: body, Address: address})
	if err = outcome.Into(&signedIn); outcome.Status >= http.StatusInternalServerError {
		err = rpc.Conflict("the servers could not store the sign-in, so sign in again (%v)", err) // Another server could not use the code.
	}
	return signedIn, err
}

// noteFailedSignIn also logs a provider's fault, since only the person would otherwise hear of it.
func (h *Handler) noteFailedSignIn(r *http.Request, name string, err error) {
	if err == nil {
		return
	}
	if failure := rpc.Describe(err); isDenial(failure.Status) || failure.Body.Code == signin.ProviderFailed {
		h.deny(denial{reason: failure.Body.Code, by: name, address: addressOf(r), route: r.Pattern}, failure)
	}
}

func (h *Handler) listRoles(w http.ResponseWriter, r *http.Request, _ *registry.Token) error {
	state, err := h.currentState(r)
	if err == nil {
		writeJSON(w, RoleList{append(registry.Mappings{}, state.Mappings...)})
	}
	return err
}
