package stutter

import "halden.example/bracket/api"

// CutShort reports whether a refusal is for want of time, so that another server may have got further.
func CutShort(r *api.Reply) bool { return r.Reason == api.TooSlow || r.Reason == api.Overloaded }

// Tightest is a query's last refusal, or a tighter one of those that it holds, which may be nil.
// One from a server with no majority is passed over, since it keeps fewer promises.
func Tightest(last *api.Reply, held ...*api.Reply) *api.Reply {
	for _, r := range held {
		if r != nil && r.Reason != api.NoQuorum && r.Looseness() < last.Looseness() {
			last = r
		}
	}
	return last
}
