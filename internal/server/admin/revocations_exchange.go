package admin

import (
	"context"
	"net/http"
	"slices"
	"strconv"

	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/server/rpc"
)

const revocationsOperation = "list revocations"

// Revocations fetches them from the other servers. Unlike KeepUp, that works where the log does not reach.
type Revocations struct {
	peers  *Peers
	revoke func(fingerprints []string)
	rounds rounds
}

// listedRevocations has none if the asker's revision is no lower.
type listedRevocations struct {
	Cluster      string   `json:"cluster"`
	Fingerprints []string `json:"fingerprints,omitempty"`
}

// NewRevocations passes what it learns to revoke.
func NewRevocations(peers *Peers, revoke func(fingerprints []string)) *Revocations {
	r := &Revocations{peers: peers, revoke: revoke}
	peers.Handle(revocationsOperation, r.list)
	return r
}

func (r *Revocations) list(_ context.Context, call *rpc.Call) (any, error) {
	revision, err := strconv.ParseUint(call.Name, 10, 64)
	listed := listedRevocations{Cluster: r.peers.Cluster.Status().Cluster}
	if state := r.peers.Registry.State(); state.Revision > revision {
		listed.Fingerprints = state.Revoked
	}
	return listed, err
}

// Fetch reports whether this server now has all that a majority had when it was called.
func (r *Revocations) Fetch(ctx context.Context) bool { return r.rounds.join(ctx, r.fromMajority) }

func (r *Revocations) fromMajority() bool {
	voters := slices.DeleteFunc(slices.Clone(r.peers.Cluster.Status().Members), func(m cluster.MemberStatus) bool { return !m.Voter })
	ctx, cancel := context.WithTimeout(context.Background(), ReadTimeout)
	defer cancel()
	fetched := make(chan bool, len(voters))
	for _, voter := range voters {
		go func() { fetched <- r.from(ctx, voter.Server) }()
	}
	needed := min(len(voters), len(voters)/2+1)
	for left := len(voters); needed > 0 && left >= needed; left-- {
		if <-fetched {
			needed--
		}
	}
	return needed == 0
}

func (r *Revocations) from(ctx context.Context, server int) bool {
	p := r.peers
	outcome, err := p.at(ctx, server, &rpc.Call{Operation: revocationsOperation, Name: strconv.FormatUint(p.Registry.State().Revision, 10)})
	if err != nil {
		return false
	}
	if outcome.Status == http.StatusNotImplemented { // An earlier release can tell only how far its log goes.
		var theirs applied
		return p.Read(ctx, server, &rpc.Call{Operation: revisionOperation, Name: "0"}, ReadTimeout, &theirs) == nil && p.reaches(ctx, theirs.Revision)
	}
	var listed listedRevocations
	if outcome.Into(&listed) != nil || listed.Cluster != p.Cluster.Status().Cluster {
		return false
	}
	if missing := p.Registry.State().NotYetRevoked(listed.Fingerprints); len(missing) > 0 {
		r.revoke(missing)
	}
	return true
}
