package shortcut

import (
	"context"
	"net/http"
	"time"
)

// Patience is how long a caller may still be reading, once its side of an HTTP/1 connection has ended.
// Tools such as `nc -N` end it after the request, and nothing tells that from hanging up.
const Patience = time.Second

// UntilGone returns a context that ends when a request's caller counts as gone, as that of a Call does.
func UntilGone(r *http.Request) (context.Context, context.CancelFunc) {
	if r.ProtoMajor != 1 {
		return r.Context(), func() {}
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(r.Context()))
	unwatch := context.AfterFunc(r.Context(), func() { time.AfterFunc(Patience, cancel) })
	return ctx, func() {
		unwatch()
		cancel()
	}
}
