package standing

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
)

// holdersWait is how long a result may lack a majority before its question is asked again, as after a round by every server at once.
const holdersWait = grace / 2

// entry is one question at one server.
type entry struct {
	question api.Standing
	// since is the revision of the registry at which this server first had it.
	since uint64
	// removedAt is the revision at which this server saw an earlier question of its name go, or zero.
	removedAt uint64
	// digest is of the whole question. hash is of the query, so that questions which differ only in accuracy are asked
	// together and share their probes.
	digest, hash uint64
	own, begun   bool
	begunAt      clock.Time
	rounds       int
	// namedLimit says that it may be judged by a group's number.
	namedLimit bool
	// latest is what this server has held since takenAt, and shown the last result that it knows enough servers to hold.
	latest, shown *result
	takenAt       clock.Time
	// askedAt is when latest was asked, with no allowance for lost time. A small loss must not make every question due again.
	askedAt clock.Time
	// passedOver is results that it could neither hold nor show. A majority may yet agree on one, and word of that has no reply.
	passedOver []*result
	// newestAt is when shown was last known to be the newest result on any server.
	newestAt clock.Time
	// timesHeld counts, for each group, the holds that this server has shown, up to the result counted.
	timesHeld map[string]int
	counted   *result
	prior     prior
	rivals    map[string]Rivals
	// beforeEdit is the latest of an edition with the same holds. Its vote for their numbers stands until this one has a result.
	beforeEdit *result
	// raisedBy is the latest that one of its alarms can have been raised, if it has an age. wantsFresh says that the next round is to have none.
	raisedBy   clock.Time
	wantsFresh bool
	// noesShown has, for each other server, the Asked of its last noes that were shown here, and may yet be unrecorded.
	noesShown  map[int][]int64
	unrecorded []unrecorded
}

func newEntry(q api.Standing) *entry {
	// The JSON leaves out unused fields, so a release with more of them has the same digest. A question came as JSON, so this cannot fail.
	whole, _ := json.Marshal(q)
	return &entry{
		question: q, digest: xxhash.Sum64(whole), hash: xxhash.Sum64String(q.Query), namedLimit: query.HasNamedLimit(q.Query),
		newestAt: -clock.Never, raisedBy: clock.Never, timesHeld: map[string]int{}, rivals: map[string]Rivals{}, noesShown: map[int][]int64{},
	}
}

// subject is equal for questions whose alarms have the same names.
func (e *entry) subject() uint64 {
	if e.question.Each {
		return ^e.hash
	}
	return e.hash
}

// restoreReply completes a result that was posted bare. It reports false if this server has no copy.
func (e *entry) restoreReply(bare *result) bool {
	for _, r := range append([]*result{e.latest, e.shown}, e.passedOver...) {
		if bare.sameRound(r) {
			bare.Reply, bare.Uncleared, bare.Cleared, bare.Findings, bare.Beyond, bare.On = r.Reply, r.Uncleared, r.Cleared, r.Findings, r.Beyond, r.On
			return true
		}
	}
	return false
}

// isDecision goes by the accuracy, which every other question needs.
func (e *entry) isDecision() bool { return !e.question.Accuracy.Given }

func (e *entry) deadline() time.Duration { return milliseconds(e.question.DeadlineMs) }

func (e *entry) fresh(now clock.Time, r *result) bool {
	return r != nil && now.Sub(r.asked) <= e.question.OverdueAfter()
}

// showsAsNewAs allows for two rounds that were asked at once. Servers that cannot order them may each show a different one.
func (e *entry) showsAsNewAs(r *result) bool {
	return r.sameRound(e.shown) || !r.isAfter(e.shown) && r.askedBy.Sub(e.shown.asked) <= pausedAfter
}

// isFollowedAt reports whether a round is soon enough to count on from the latest. A blank may be dated later than any reply.
func (e *entry) isFollowedAt(asked clock.Time) bool {
	return e.fresh(asked, e.latest) && (!e.latest.isBlank() || e.fresh(asked, e.shown))
}

// awaitsHolders keeps a quick question on a slow link from replacing each result before it can be shown.
// Holders answer to the asker, so there is nothing to wait for once that has gone.
// Nor is there once another server has asked at the same moment, since the holders of either result refuse the other.
func (e *entry) awaitsHolders(now clock.Time, asking []int) bool {
	return e.latest != nil && slices.Contains(asking, e.latest.Server) && e.latest.isAfter(e.shown) && now.Sub(e.takenAt) < holdersWait &&
		!slices.ContainsFunc(e.passedOver, func(rival *result) bool {
			return !rival.isBlank() && !rival.sameRound(e.latest) && !e.latest.isAfter(rival)
		})
}

// due spreads the questions over their periods. One that has missed its turn, or whose last round came to nothing, is asked at once.
func (e *entry) due(now clock.Time) bool {
	every := milliseconds(e.question.EveryMs)
	phase := time.Duration(e.hash % uint64(every))
	return e.latest == nil || e.latest.isAfter(e.shown) || now.Add(phase).Sample(every) > e.askedAt.Add(phase).Sample(every)
}
