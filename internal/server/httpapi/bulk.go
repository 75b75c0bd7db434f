package httpapi

import (
	"context"
	"net/http"
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/server/share"
)

const (
	// What a response holds of its allowance's memory. One token may have 128, 32 or 4 of a path in hand.
	streamed, gathered, vast = 1 << 8, 1 << 10, 1 << 13
	// roomWait is how long a request waits for its caller's others to end, trying again after each roomRetry.
	roomWait, roomRetry = 5 * time.Second, 20 * time.Millisecond
	// A response is charged for each bulkPiece, or part of one. That is at most dearestPiece, since the making may have waited for another server.
	bulkPiece               = 32 << 10
	pieceCost, dearestPiece = 2 * time.Millisecond, 40 * time.Millisecond
	// While queries wait for a core, a piece is charged that wait too, up to mostLagCost.
	mostLagCost = 4 * pieceCost
)

// allowance is a part of the server, which the callers of some paths share. Queries have their own, so neither can use up the other's.
type allowance struct {
	*share.Limiter
	// Each piece is charged factor times what it took to make, and at least least.
	factor int
	least  time.Duration
}

// forDownloads leaves most of the cores to queries.
func forDownloads(limiter *share.Limiter) *allowance { return &allowance{limiter, 4, pieceCost} }

// forScrapes lets the largest page arrive within a scrape's few seconds. No alarm fires without those, so no console or download may delay them.
func forScrapes(limiter *share.Limiter) *allowance { return &allowance{limiter, 1, pieceCost / 8} }

// bulky is for a path whose responses can be long.
func (h *Handler) bulky(memory int, serve endpoint) endpoint { return h.paced(h.bulk, memory, serve) }

func (h *Handler) paced(from *allowance, memory int, serve endpoint) endpoint {
	return func(w http.ResponseWriter, r *http.Request, who *registry.Token) error {
		release, err := from.holdRoom(r, who, memory)
		if err != nil {
			return err
		}
		defer release()
		return serve(&pacedWriter{ResponseWriter: w, ctx: r.Context(), from: from, lag: h.Queries.Lag, caller: bulkCaller(r, who), wrote: clock.Now()}, r, who)
	}
}

func bulkCaller(r *http.Request, who *registry.Token) share.Caller {
	return share.Caller{Owner: who.Name, Rank: who.Priority.Rank(), Name: r.Pattern}
}

func (a *allowance) holdRoom(r *http.Request, who *registry.Token, memory int) (release func(), err error) {
	holding := share.Work{Caller: bulkCaller(r, who), Cost: pieceCost, Kind: share.LongReply, Memory: memory}
	if !a.awaitRoom(r.Context(), &holding) {
		return nil, rpc.Unavailable("this server has too many such requests in hand for this caller")
	}
	return func() { a.Release(&holding) }, nil
}

func (a *allowance) awaitRoom(ctx context.Context, work *share.Work) bool {
	for giveUp := clock.Now().Add(roomWait); ; {
		if wait, admitted := a.Admit(clock.Now(), work, roomWait); admitted {
			clock.Sleep(ctx, wait) // If the caller has gone, its response fails.
			return true
		}
		if clock.Now() > giveUp || !clock.Sleep(ctx, roomRetry) {
			return false
		}
	}
}

// pacedWriter waits for its caller's turn after each piece, and so slows whatever is making the response.
type pacedWriter struct {
	http.ResponseWriter
	ctx    context.Context
	from   *allowance
	lag    func() time.Duration
	caller share.Caller
	unpaid int
	// making is the time between writes that is not yet paid for. It grows when cores are short, whatever the cause.
	making time.Duration
	wrote  clock.Time
}

func (w *pacedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// pay reports false if the caller has gone.
func (w *pacedWriter) pay() bool {
	cost := min(max(time.Duration(w.from.factor)*w.making, w.from.least), dearestPiece) + min(w.lag(), mostLagCost)
	w.making = 0
	wait, _ := w.from.Admit(clock.Now(), &share.Work{Caller: w.caller, Cost: cost, Kind: share.LongReply}, idleTimeout)
	return clock.Sleep(w.ctx, wait)
}

// pause is for a search to call as it goes, since that may work long and write little.
func (w *pacedWriter) pause() error {
	if w.making += clock.Now().Sub(w.wrote); w.making >= pieceCost {
		w.pay()
	}
	w.wrote = clock.Now()
	return w.ctx.Err()
}

func (w *pacedWriter) Write(data []byte) (written int, err error) {
	w.making += clock.Now().Sub(w.wrote)
	defer func() { w.wrote = clock.Now() }()
	for piece := range slices.Chunk(data, bulkPiece) {
		if w.unpaid >= bulkPiece {
			if w.unpaid -= bulkPiece; !w.pay() {
				return written, w.ctx.Err()
			}
		}
		n, err := w.ResponseWriter.Write(piece)
		if written, w.unpaid = written+n, w.unpaid+n; err != nil {
			return written, err
		}
	}
	return written, nil
}
