package admin

import (
	"context"
	"net/http"
	"strings"
	"time"
	"unicode"

	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

// The changes of a hold on healing.
const (
	HoldHealing   = "PUT /v1/healing/hold"
	ResumeHealing = "DELETE /v1/healing/hold"
)

const (
	// Every hold ends by itself, so that one which is forgotten cannot leave a site unable to heal.
	longestHold       = 24 * time.Hour
	longestHoldReason = 200
)

// NewHold is the body of PUT /v1/healing/hold.
type NewHold struct {
	ForMs  int64  `json:"for_ms"`
	Reason string `json:"reason"`
}

// Held is its result.
type Held struct {
	Changed
	UntilMs int64 `json:"until_ms"`
}

func (a *Admin) holdHealing(ctx context.Context, call *rpc.Call) (any, error) {
	var wanted NewHold
	if err := rpc.DecodeJSON(call.Body, &wanted); err != nil {
		return nil, err
	}
	if wanted.ForMs < 1000 || wanted.ForMs > longestHold.Milliseconds() {
		return nil, rpc.Mistake("bad_request", "a hold lasts from 1 s to 24 h, and can then be repeated, so for_ms cannot be %d", wanted.ForMs)
	}
	if strings.TrimSpace(wanted.Reason) == "" || len(wanted.Reason) > longestHoldReason || strings.ContainsFunc(wanted.Reason, unicode.IsControl) {
		return nil, rpc.Mistake("bad_request", "a hold needs a reason, of one line and at most %d bytes", longestHoldReason)
	}
	hold := registry.Hold{UntilMs: time.Now().UnixMilli() + wanted.ForMs, By: call.Caller, Reason: wanted.Reason}
	changed, err := a.committer.change(ctx, call, func(state *registry.State) (*registry.Change, error) {
		if level := a.levelAfter(state); level < wire.Level2 {
			return nil, rpc.Fail(http.StatusConflict, "old_level", "there is nothing to hold: a site heals only from level 2, and this one is at level %d", level)
		}
		return &registry.Change{SetHold: true, Hold: hold}, nil
	})
	return Held{changed, hold.UntilMs}, err
}

func (a *Admin) resumeHealing(ctx context.Context, call *rpc.Call) (any, error) {
	return a.committer.change(ctx, call, func(state *registry.State) (*registry.Change, error) {
		if state.Hold.UntilMs == 0 {
			return nil, nil
		}
		return &registry.Change{SetHold: true}, nil
	})
}
