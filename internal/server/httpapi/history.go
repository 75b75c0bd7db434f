package httpapi

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/record"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

const (
	findOperation, searchOperation, summaryOperation = "find reply", "search replies", "sum replies"
	// A server searches its record for searchFor, and then says how far it got.
	searchFor, searchTimeout = 3 * time.Second, 5 * time.Second
	maxFound                 = 10_000
)

// Gaps says what a look at every server's record may have missed.
type Gaps struct {
	record.Coverage
	// MissingServers did not answer, so their replies are left out.
	MissingServers []int `json:"missing_servers"`
}

// History is the result of GET /v1/replies.
type History struct {
	// Replies is newest first.
	Replies []record.Record `json:"replies"`
	Gaps
}

// Refusals is the result of GET /v1/refusals.
type Refusals struct {
	record.Refusals
	Gaps
}

// Costs is the result of GET /v1/costs.
type Costs struct {
	record.Costs
	Gaps
}

// historian reads every server's record of replies.
type historian struct {
	*Config
	peers *admin.Peers
}

func newHistorian(c *Config, peers *admin.Peers) *historian {
	h := &historian{c, peers}
	peers.Handle(findOperation, h.findOwnReply)
	peers.Handle(searchOperation, h.searchOwnReplies)
	peers.Handle(summaryOperation, h.sumOwnReplies)
	peers.Handle(foldOperation, h.foldOwnReplies)
	return h
}

// part is what one server found in its own record.
type part[T any] struct {
	Found    T
	Coverage record.Coverage
}

// fromEveryRecord makes a call of all servers, and returns what those that answered found.
func fromEveryRecord[T any](ctx context.Context, h *historian, operation, parameters string) (found []T, gaps Gaps, _ error) {
	members := h.Cluster.Status().Members
	if len(members) == 0 {
		return nil, gaps, rpc.Unavailable("this server does not know the others yet")
	}
	var mutex sync.Mutex
	gaps.MissingServers = []int{}
	for _, removal := range h.Registry.State().Removals {
		if !admin.IsMember(members, removal.Server) { // It took its record along.
			gaps.KeptFromMs = max(gaps.KeptFromMs, removal.AtMs)
		}
	}
	h.peers.OnEveryServer(func(member cluster.MemberStatus) {
		var p part[T]
		err := h.readRecord(ctx, member.Server, &rpc.Call{Operation: operation, Parameters: parameters}, &p)
		mutex.Lock()
		defer mutex.Unlock()
		if err != nil {
			gaps.MissingServers = append(gaps.MissingServers, member.Server)
		} else {
			found, gaps.Coverage = append(found, p.Found), gaps.With(p.Coverage)
		}
	})
	slices.Sort(gaps.MissingServers)
	return found, gaps, nil
}

// readRecord waits long only for a server that shows itself to be there.
func (h *historian) readRecord(ctx context.Context, server int, call *rpc.Call, result any) error {
	if err := h.peers.Ping(ctx, server); err != nil {
		return err
	}
	return h.peers.Read(ctx, server, call, searchTimeout, result)
}

func (h *historian) showReply(w http.ResponseWriter, r *http.Request, _ *registry.Token) error {
	text := r.PathValue("name")
	id, ok := wire.ParseReplyID(text)
	if !ok {
		return rpc.Fail(http.StatusNotFound, "not_found", "%.60q is not the id of a reply", text)
	}
	members := h.Cluster.Status().Members
	if len(members) > 0 && !admin.IsMember(members, id.Server()) {
		return rpc.Fail(http.StatusNotFound, "not_found", "that id is of server %d, which is not in this cluster", id.Server())
	}
	var p part[*record.Record]
	if err := h.readRecord(r.Context(), id.Server(), &rpc.Call{Operation: findOperation, Name: text}, &p); err != nil || p.Coverage.StoppedAtMs != 0 {
		return rpc.Fail(http.StatusServiceUnavailable, "unavailable", "server %d made that reply and does not answer, so its record is missing until it returns", id.Server())
	}
	if p.Coverage.Damaged {
		return rpc.Fail(http.StatusNotFound, "not_found", "server %d cannot find that reply, and some of its record of that time could not be written or read", id.Server())
	}
	if p.Found == nil {
		return rpc.Fail(http.StatusNotFound, "not_found", "server %d has no record of that reply: it is too old, or was lost in a crash", id.Server())
	}
	writeJSON(w, p.Found)
	return nil
}

func (h *historian) findOwnReply(ctx context.Context, call *rpc.Call) (any, error) {
	id, _ := wire.ParseReplyID(call.Name) // The first server has checked it.
	ctx, cancel := context.WithTimeout(ctx, searchFor)
	defer cancel()
	found, coverage := h.Record.Find(ctx, id)
	return part[*record.Record]{found, coverage}, nil
}

func readSearch(rawQuery string) (f record.Filter, limit int, _ error) {
	f.UntilMs, limit = math.MaxInt64, 100
	err := rpc.Parameters{
		"from_ms": &f.FromMs, "until_ms": &f.UntilMs, "client": &f.Client, "question": &f.Question, "standing": &f.Standing,
		"status": (*string)(&f.Status), "limit": &limit,
	}.Read(rawQuery)
	switch {
	case err != nil:
	case limit < 1 || limit > maxFound:
		err = rpc.Mistake("bad_parameter", "limit must be from 1 to %d, not %d", maxFound, limit)
	case f.Status != "" && f.Status != api.Answer && f.Status != api.Refusal:
		err = rpc.Mistake("bad_parameter", "status must be answer or refusal, not %.40q", f.Status)
	}
	return f, limit, err
}

func (h *historian) searchReplies(w http.ResponseWriter, r *http.Request, _ *registry.Token) error {
	_, limit, err := readSearch(r.URL.RawQuery)
	if err != nil {
		return err
	}
	found, gaps, err := fromEveryRecord[[]record.Record](r.Context(), h, searchOperation, r.URL.RawQuery)
	if err != nil {
		return err
	}
	all := append([]record.Record{}, slices.Concat(found...)...)
	slices.SortStableFunc(all, func(a, b record.Record) int { return cmp.Compare(b.AtMs, a.AtMs) })
	writeJSON(w, History{all[:min(len(all), limit)], gaps})
	return nil
}

func (h *historian) searchOwnReplies(ctx context.Context, call *rpc.Call) (any, error) {
	filter, limit, err := readSearch(call.Parameters)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, searchFor)
	defer cancel()
	found, coverage := h.Record.Search(ctx, filter, limit)
	return part[[]record.Record]{found, coverage}, nil
}

func readSince(rawQuery string) (time.Duration, error) {
	since := 12 * time.Hour
	if err := (rpc.Parameters{"since": &since}).Read(rawQuery); err != nil {
		return 0, err
	}
	if since <= 0 {
		return 0, rpc.Mistake("bad_parameter", "since must be a time back from now, such as 12h, not %v", since)
	}
	return since, nil
}

// summary serves a part of the sum of every server's replies.
func (h *historian) summary(choose func(*record.Summary, Gaps) any) endpoint {
	return func(w http.ResponseWriter, r *http.Request, _ *registry.Token) error {
		if _, err := readSince(r.URL.RawQuery); err != nil {
			return err
		}
		found, gaps, err := fromEveryRecord[*record.Summary](r.Context(), h, summaryOperation, r.URL.RawQuery)
		if err != nil {
			return err
		}
		var total record.Tally
		for _, summary := range found {
			total.Add(summary)
		}
		writeJSON(w, choose(total.Summary(), gaps))
		return nil
	}
}

func refusalsOf(s *record.Summary, gaps Gaps) any { return Refusals{s.Refusals, gaps} }
func costsOf(s *record.Summary, gaps Gaps) any    { return Costs{s.Costs, gaps} }

// sumOwnReplies counts back on this server's own clock, the one that stamped its record.
func (h *historian) sumOwnReplies(ctx context.Context, call *rpc.Call) (any, error) {
	since, err := readSince(call.Parameters)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, searchFor)
	defer cancel()
	summary, coverage := h.Record.Since(ctx, time.Now().Add(-since).UnixMilli())
	return part[*record.Summary]{summary, coverage}, nil
}
