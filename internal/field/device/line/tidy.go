package line

import (
	"context"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/source"
)

// mostTidyings bounds the requests between two reads, however long the period is.
const mostTidyings = 32

// tidier is a Protocol whose readings can be Untidy.
type tidier interface {
	// Tidy makes one of the requests with which the next read would otherwise begin.
	Tidy(context.Context, *source.Request) (more bool, err error)
}

// tidy uses the time until the next read is due. It takes a turn for each request, so that other reads can come between.
func (r *Reader) tidy(ctx context.Context, due clock.Time) {
	protocol, more := r.Line.Protocol.(tidier)
	for n := 0; more && n < mostTidyings && clock.Now() < due && r.Line.turn.take(ctx); n++ {
		_, err := r.Line.exchange(r, func(ctx context.Context, _ []Reading) (err error) {
			more, err = protocol.Tidy(ctx, &r.Request)
			return err
		})
		r.Line.turn.give()
		more = more && err == nil
	}
}
