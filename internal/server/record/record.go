// Package record keeps a server's replies on its disk, within a bound, and adds them up.
//
// Replies gather in memory and are written as one compressed block every few seconds, so no reply waits for the disk.
// Blocks fill numbered segment files. A full segment gets a summary beside it, and the oldest segments are deleted.
package record

import (
	"slices"
	"strings"

	"halden.example/bracket/api"
)

// maxListed bounds each list in a record, so that one client's long replies cannot push the night out of the log.
const maxListed = 1000

// Reply is api.Reply without its methods, so that its fields stand beside the record's own in JSON.
type Reply api.Reply

// Record is one reply, with who asked and for what. Its Query is always set.
type Record struct {
	Reply
	// AtMs is when the reply left, in Unix milliseconds on the server's wall clock.
	AtMs int64 `json:"at_ms"`
	// Token is the name of the caller's token, Client what the caller called itself, and Address where it called from.
	Token   string `json:"token"`
	Client  string `json:"client,omitempty"`
	Address string `json:"address,omitempty"`
	// Question is the name of the standing question, if the cluster itself asked.
	Question string `json:"question,omitempty"`

	Accuracy         api.Accuracy `json:"accuracy,omitzero"`
	DeadlineMs       int          `json:"deadline_ms"`
	SkipOutOfService bool         `json:"skip_out_of_service,omitempty"`
	SampledAfter     string       `json:"sampled_after,omitempty"`
	MaxAgeMs         int          `json:"max_age_ms,omitempty"`
	// EveryMs is the period of a standing question. Older releases kept none, and a summary then takes the shortest.
	EveryMs int `json:"every_ms,omitempty"`

	// SharedCost is the reply's part of the pushes and vouches that its question caused. It is set when the record is written.
	SharedCost float64 `json:"shared_cost"`
	// Repeats counts the further replies that had the same id. Queries that are shed together get one reply, if they are equal or were not read.
	Repeats int `json:"repeats,omitempty"`
	// Abridged says that the reply had an explanation, or longer lists.
	Abridged bool `json:"abridged,omitempty"`
}

// Of begins the record of a reply. It shares the reply's lists, which are never changed.
func Of(request *api.Request, reply *api.Reply) Record {
	r := Record{
		Reply: Reply(*reply), Accuracy: request.Accuracy, DeadlineMs: request.DeadlineMs, MaxAgeMs: request.MaxAgeMs,
		SkipOutOfService: request.SkipOutOfService, SampledAfter: request.SampledAfter, Abridged: len(reply.Explain) > 0,
	}
	r.Query, r.Explain = request.Query, nil
	abridgeGroups(&r)
	abridge(&r, &r.Certain)
	abridge(&r, &r.Possible)
	abridge(&r, &r.Skipped)
	abridgeRankings(&r)
	return r
}

// Standing gives the standing question as it was at this reply, as far as a summary needs it.
func (r *Record) Standing() api.Standing {
	request := api.Request{Query: r.Query, DeadlineMs: r.DeadlineMs, SkipOutOfService: r.SkipOutOfService, MaxAgeMs: r.MaxAgeMs}
	return api.Standing{Request: request, EveryMs: r.EveryMs}
}

func abridge[T any](r *Record, list *[]T) {
	if len(*list) > maxListed {
		*list, r.Abridged = append([]T(nil), (*list)[:maxListed]...), true // The copy lets the rest be freed.
	}
}

// abridgeGroups keeps those that say yes or are refused before any others.
func abridgeGroups(r *Record) {
	if excess := len(r.Groups) - maxListed; excess > 0 {
		kept := make([]api.Group, 0, maxListed)
		for _, g := range slices.Backward(r.Groups) {
			if excess > 0 && g.Status == api.Answer && g.Verdict != api.Yes {
				excess--
			} else {
				kept = append(kept, g)
			}
		}
		slices.Reverse(kept)
		r.Groups, r.Abridged = kept, true
	}
	abridge(r, &r.Groups)
}

// abridgeRankings keeps the rankings of the first groups, as far as they fit in one list together.
func abridgeRankings(r *Record) {
	listed := 0
	full := slices.IndexFunc(r.Groups, func(g api.Group) bool {
		listed += len(g.Listed)
		return listed > maxListed
	})
	if full < 0 {
		return
	}
	r.Groups, r.Abridged = slices.Clone(r.Groups), true
	for i := full; i < len(r.Groups); i++ {
		g := &r.Groups[i]
		if g.Listed = nil; g.Reachable != nil {
			g.Reachable = new(*g.Reachable)
			g.Reachable.Listed = nil
		}
	}
}

// bytes is about how much memory the record holds.
func (r *Record) bytes() int {
	total := 512 + len(r.Query) + len(r.Client)
	for i := range r.Groups {
		total += 112 + len(r.Groups[i].Value)
	}
	for sensor := range (*api.Reply)(&r.Reply).AllListed() {
		total += 64 + len(sensor.ID) + 128*len(sensor.Labels)
	}
	// Blockers are also listed by their stations.
	for _, names := range [...][]string{r.Certain, r.Possible, r.Skipped, r.Blockers, r.Blockers, r.OutOfRange} {
		for _, name := range names {
			total += 16 + len(name)
		}
	}
	return total
}

// Caller names the token and, if the caller gave one, its own name.
func (r *Record) Caller() string { return caller(r.Token, r.Client) }

func caller(token, client string) string {
	if client == "" {
		return token
	}
	return token + "/" + client
}

// Filter chooses records. Its zero fields choose all, except UntilMs.
type Filter struct {
	FromMs, UntilMs int64
	// Client is a token's name, a caller's own, or both as Caller gives them.
	Client string
	// Question is the name of a standing question, or a part of a query's text.
	Question string
	// Standing is only ever the name of a standing question.
	Standing string
	Status   api.Status
}

func (f *Filter) takes(r *Record) bool {
	k := r.kind()
	return f.FromMs <= r.AtMs && r.AtMs <= f.UntilMs && f.takesKind(&k)
}

func (f *Filter) takesKind(k *kind) bool {
	return (f.Status == "" || f.Status == k.Status) &&
		(f.Client == "" || f.Client == k.Token || f.Client == k.Client || f.Client == caller(k.Token, k.Client)) &&
		(f.Standing == "" || f.Standing == k.Question) &&
		(k.AnyQuery || f.Question == k.Question || strings.Contains(k.Query, f.Question))
}

// words is text that every record which the filter takes has in one of its fields.
func (f *Filter) words() []string {
	return append(strings.Split(f.Client, "/"), f.Question, f.Standing, string(f.Status))
}
