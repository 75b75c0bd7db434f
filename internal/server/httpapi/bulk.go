package httpapi

import (
	"context"
	"net/http"
	"slices"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/share"
)

const (
	// What a response holds of the bulk limiter's memory. One token may have 128, 32 or 4 of a path in hand.
	streamed, gathered, vast = 1 << 8, 1 << 10, 1 << 13
	// roomWait is how long a request waits for its caller's others to end.
	roomWait = 5 * time.Second
	// Each bulkPiece is charged pieceCost. That is a few times what it takes to make, which leaves the cores to queries.
	bulkPiece, pieceCost = 32 << 10, 1500 * time.Microsecond
)

// bulky shares a part of the server between the callers of paths whose responses can be long. Queries have a limiter
// of their own, so neither can use up the other's, and a flood leaves room for a scrape.
func (h *Handler) bulky(memory int, serve endpoint) endpoint {
	return func(w http.ResponseWriter, r *http.Request, who *registry.Token) error {
		caller := share.Caller{Owner: who.Name, Rank: who.Priority.Rank(), Name: r.Pattern}
		holding, giveUp := share.Work{Caller: caller, Memory: memory}, clock.Now().Add(roomWait)
		for {
			if _, admitted := h.bulk.Admit(clock.Now(), &holding, idleTimeout); admitted {
				break
			}
			if clock.Now() > giveUp || !clock.Sleep(r.Context(), retryAfter) {
				return unavailable("this server has too many such requests in hand for this caller")
			}
		}
		defer h.bulk.Release(&holding)
		return serve(&pacedWriter{ResponseWriter: w, ctx: r.Context(), limiter: h.bulk, caller: caller}, r, who)
	}
}

// pacedWriter waits for its caller's turn after each piece, and so slows whatever is making the response.
type pacedWriter struct {
	http.ResponseWriter
	ctx     context.Context
	limiter *share.Limiter
	caller  share.Caller
	unpaid  int
}

func (w *pacedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *pacedWriter) Write(data []byte) (written int, err error) {
	for piece := range slices.Chunk(data, bulkPiece) {
		if w.unpaid >= bulkPiece {
			w.unpaid -= bulkPiece
			wait, _ := w.limiter.Admit(clock.Now(), &share.Work{Caller: w.caller, Cost: pieceCost, Kind: share.LongReply}, idleTimeout)
			if !clock.Sleep(w.ctx, wait) {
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
