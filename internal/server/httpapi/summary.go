package httpapi

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/record"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/server/standing"
	"halden.example/bracket/internal/server/summary"
)

const (
	foldOperation = "fold replies"
	// A summary covers at most longestSummary, and says how far it got after summarizeFor.
	longestSummary, summarizeFor = 31 * 24 * time.Hour, 2 * time.Minute
	// The records are read in pieces that take about pieceFor, so that other searches get their turns.
	firstPiece, shortestPiece, pieceFor = 5 * time.Minute, 30 * time.Second, searchFor / 4
	// A server waits this long for its replies that are not yet in its record.
	awaitRecordsFor = (searchTimeout - searchFor) * 3 / 4
)

// QuestionSummary is the result of GET /v1/questions/{name}/summary.
type QuestionSummary struct {
	summary.Summary
	Gaps
}

// foldRequest is the parameters of a foldOperation, as JSON.
type foldRequest struct {
	Name    string
	Subject summary.Subject
	// Left is when the replies to fold left their servers.
	Left summary.Stretch
}

func readSummaryTime(rawQuery string, now time.Time) (fromMs, untilMs int64, _ error) {
	var since time.Duration
	untilMs = now.UnixMilli()
	err := rpc.Parameters{"since": &since, "until_ms": &untilMs}.Read(rawQuery)
	switch {
	case err != nil:
	case since < time.Millisecond || since > longestSummary:
		err = rpc.Mistake("bad_parameter", "a summary needs since, a length of time such as 15m, of at most %.0fh; it is %v", longestSummary.Hours(), since)
	case untilMs <= since.Milliseconds():
		err = rpc.Mistake("bad_parameter", "until_ms must be a time in Unix milliseconds, not %d", untilMs)
	case untilMs-since.Milliseconds() > now.UnixMilli():
		err = rpc.Mistake("bad_parameter", "that time has not begun yet")
	}
	return untilMs - since.Milliseconds(), untilMs, err
}

func (h *Handler) summarize(history *historian) endpoint {
	return func(w http.ResponseWriter, r *http.Request, _ *registry.Token) error {
		now := time.Now()
		fromMs, untilMs, err := readSummaryTime(r.URL.RawQuery, now)
		if err != nil {
			return err
		}
		question, found := h.Registry.State().Question(r.PathValue("name"))
		if !found {
			return admin.NoSuchQuestion(r.PathValue("name"))
		}
		subject := summary.SubjectOf(question, fromMs, untilMs)
		fold, gaps, err := history.foldAll(r.Context(), question.Name, subject)
		if err == nil {
			err = history.foldMargins(r.Context(), question.Name, subject, fold, &gaps)
		}
		if err != nil {
			return err
		}
		fold.Awaited = fold.Awaited || untilMs > now.UnixMilli()
		missing := len(gaps.MissingServers) > 0 || gaps.Damaged || gaps.StoppedAtMs != 0 || gaps.KeptFromMs > fromMs
		sum, err := fold.Summary(&subject, missing, h.presentOf(question))
		if err != nil {
			return rpc.Conflict("%v", err)
		}
		writeJSON(w, QuestionSummary{*sum, gaps})
		return nil
	}
}

func (h *Handler) presentOf(question *api.Standing) *summary.Present {
	q, err := adminHost{h}.Check(question.Request)
	if err != nil || !q.Resolved() {
		return &summary.Present{}
	}
	p := &summary.Present{Decision: q.Decision != nil, Grouped: q.Grouped, InventoryVersion: q.InventoryVersion, Sensors: map[string]int{}}
	for _, set := range q.Sets {
		p.Sensors[set.Value] = set.Size()
	}
	edits, touched := h.Registry.State().History, map[uint64]map[string]bool{}
	p.Untouched = func(group string, version uint64) bool {
		groups, seen := touched[version]
		if !seen {
			if ids, known := edits.EditedBetween(version, q.InventoryVersion, question.SkipOutOfService); known {
				groups = q.GroupsWith(ids)
			}
			touched[version] = groups
		}
		return groups != nil && !groups[group]
	}
	return p
}

// foldAll goes back through the time piece by piece. Each reply left in exactly one.
func (h *historian) foldAll(ctx context.Context, name string, whole summary.Subject) (*summary.Fold, Gaps, error) {
	all, gaps := new(summary.Fold), Gaps{MissingServers: []int{}}
	giveUp, length := clock.Now().Add(summarizeFor), firstPiece
	piece := summary.Stretch{UntilMs: whole.UntilMs + whole.ReachMs} // A reply leaves after its instant.
	for piece.UntilMs >= whole.FromMs && gaps.StoppedAtMs == 0 {
		began := clock.Now()
		if began > giveUp || ctx.Err() != nil {
			gaps.StoppedAtMs = piece.UntilMs
			break
		}
		piece.FromMs = max(whole.FromMs, piece.UntilMs-length.Milliseconds())
		folds, lacks, err := h.foldPiece(ctx, foldRequest{name, whole, piece})
		if err != nil {
			return nil, gaps, err
		}
		if lacks.StoppedAtMs != 0 && length > shortestPiece {
			length /= 4
			continue
		}
		all.Merge(folds...)
		gaps.add(lacks)
		// The wait for a server that is away says nothing of the work.
		if piece.UntilMs = piece.FromMs - 1; clock.Now().Sub(began) < pieceFor || len(lacks.MissingServers) > 0 {
			length *= 2
		}
	}
	return all, gaps, nil
}

// foldMargins adds the replies from around the time that bear on it.
func (h *historian) foldMargins(ctx context.Context, name string, whole summary.Subject, all *summary.Fold, gaps *Gaps) error {
	if gaps.StoppedAtMs != 0 {
		return nil
	}
	if after := whole.After(); after.FromMs <= time.Now().UnixMilli() {
		folds, lacks, err := h.foldPiece(ctx, foldRequest{name, whole, after})
		if err != nil {
			return err
		}
		if all.Merge(folds...); all.ReachMs > whole.ReachMs {
			gaps.add(lacks)
		}
	}
	if !all.StartsSilent(&whole) {
		return nil
	}
	folds, _, err := h.foldPiece(ctx, foldRequest{name, whole, whole.Before()}) // What it lacks only leaves the silence.
	all.Merge(folds...)
	return err
}

func (g *Gaps) add(lacks Gaps) {
	g.Coverage, g.MissingServers = g.With(lacks.Coverage), append(g.MissingServers, lacks.MissingServers...)
	slices.Sort(g.MissingServers)
	g.MissingServers = slices.Compact(g.MissingServers)
}

func (h *historian) foldPiece(ctx context.Context, request foldRequest) ([]*summary.Fold, Gaps, error) {
	parameters, _ := json.Marshal(request) // It has nothing that can fail.
	return fromEveryRecord[*summary.Fold](ctx, h, foldOperation, string(parameters))
}

func (h *historian) foldOwnReplies(ctx context.Context, call *rpc.Call) (any, error) {
	var request foldRequest
	if err := json.Unmarshal([]byte(call.Parameters), &request); err != nil {
		return nil, err
	}
	// Only the newest piece can have a reply that is still to come.
	fold := &summary.Fold{Awaited: request.Left.UntilMs > request.Subject.UntilMs && !h.awaitRecords(ctx, request.Name, request.Subject.UntilMs)}
	ctx, cancel := context.WithTimeout(ctx, searchFor)
	defer cancel()
	filter := record.Filter{Standing: request.Name, FromMs: request.Left.FromMs, UntilMs: request.Left.UntilMs}
	coverage := h.Record.Each(ctx, filter, func(r *record.Record) {
		fold.Add(&request.Subject, new(r.Standing()), (*api.Reply)(&r.Reply), r.AtMs)
	})
	fold.JoinRuns()
	return part[*summary.Fold]{fold, coverage}, nil
}

// awaitRecords reports whether the record has come to hold every round that this server has asked, and that can speak of an instant by untilMs.
func (h *historian) awaitRecords(ctx context.Context, name string, untilMs int64) bool {
	ago := time.Since(time.UnixMilli(untilMs)) - standing.TickEvery // A reply's instant is rounded down, by far less than a tick.
	if question, found := h.Registry.State().Question(name); found {
		ago -= time.Duration(question.MaxAgeMs) * time.Millisecond
	}
	ctx, cancel := context.WithTimeout(ctx, awaitRecordsFor)
	defer cancel()
	for askedBy := clock.Now().Add(-max(0, ago)); h.Standing.MayYetRecord(name, askedBy); {
		if !clock.Sleep(ctx, standing.TickEvery) {
			return false
		}
	}
	return true
}
