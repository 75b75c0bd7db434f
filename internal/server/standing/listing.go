package standing

import (
	"cmp"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/standing/alarms"
)

// Listing is what one revision of the registry says of the standing questions. Its lists are never changed.
type Listing struct {
	Revision  uint64
	Questions []api.Standing
	// GroupsVersion is the version of the inventory that last changed a group's number.
	GroupsVersion uint64
	Alarms        alarms.Ledger
	// RestoredAt is the revision of the latest restore, or zero.
	RestoredAt uint64
}

// Use takes the registry's listing. A question that is as it was keeps its result, so Use must see each removal.
// The listing is fetched under the scheduler's lock, so that a slow caller cannot bring back an older one.
func (b *Scheduler) Use(latest func() (clock.Time, Listing)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now, listing := latest()
	restored := listing.RestoredAt > b.revision
	b.revision, b.groupsVersion = listing.Revision, listing.GroupsVersion
	b.book.Use(now, listing.Alarms)
	if questions := listing.Questions; len(questions) != len(b.questions) || len(questions) > 0 && &questions[0] != &b.questions[0] {
		b.useQuestions(now, questions, restored)
	}
	b.listWasSure, b.lags = b.wasSure, b.lags && b.revision < b.awaited
}

func (b *Scheduler) useQuestions(now clock.Time, questions []api.Standing, restored bool) {
	before := b.byName
	b.edition, b.list, b.groups, b.lastReadded = b.edition+1, 0, 0, 0
	b.questions, b.entries = questions, make([]*entry, len(questions))
	b.byName, b.byDigest = make(map[string]*entry, len(questions)), make(map[uint64]*entry, len(questions))
	for i, q := range questions {
		e := before[q.Name]
		if e == nil || !e.question.Equal(q) {
			e = newEntry(q)
			e.since, e.removedAt = b.revision, b.removed[q.Name].revision
			e.own, e.prior = first(e.hash, b.asking) == b.self, b.priorAfter(e, before[q.Name], restored)
			if old := before[q.Name]; old != nil && SharesAlarms(&old.question, &q) && !needsAnotherLook(&old.question, &q) {
				e.rivals, e.beforeEdit = old.rivals, cmp.Or(old.latest, old.beforeEdit)
			}
			b.book.Relearn(now, q.Name) // Another server may have asked this edition before the last round of the old one.
			delete(b.removed, q.Name)
		}
		b.entries[i], b.byName[q.Name], b.byDigest[e.digest] = e, e, e
		b.list, b.lastReadded = b.list+e.digest, max(b.lastReadded, e.removedAt)
		b.groups += e.latest.groups()
	}
	for name, old := range before {
		if b.byName[name] == nil && old.isDecision() {
			b.removed[name] = removal{b.tickedAt, b.revision}
		}
	}
}

// predates reports whether a post's sender has yet to see a removal. A question that was added again since has the same digest as
// the one that it still has, but none of its alarms. An older release gives no revision.
func (b *Scheduler) predates(post *Update, removedAt uint64) bool {
	return post.Revision > 0 && post.Revision < removedAt && removedAt <= b.revision
}

// listFor gives a list's digest as it passes to or from a peer, so that both can tell such questions apart.
func (b *Scheduler) listFor(peers *Update, list uint64) uint64 {
	if list == b.list && b.predates(peers, b.lastReadded) {
		return ^list
	}
	return list
}

// lag is what a server knows of a later revision than its own, with other questions.
type lag struct {
	// awaited is such a revision, first heard of at awaitedSince.
	awaited      uint64
	awaitedSince clock.Time
	// lags says that it has had time to come. This server then shows no state, and counts no transition.
	lags bool
}

func (b *Scheduler) noteLag(now clock.Time) {
	var later uint64
	for _, p := range b.peers {
		// One that is neither sure nor asking may have a log that the cluster has given up.
		if !p.isSilent(now) && (p.last.Sure || p.last.Asking) && p.last.List != b.list {
			later = max(later, p.last.Revision)
		}
	}
	if b.revision >= min(b.awaited, later) {
		b.awaited, b.awaitedSince = later, now
	}
	b.lags = b.revision < b.awaited && now.Sub(b.awaitedSince) > lostAfter
}

// Lags reports whether another server is known to have newer questions.
func (b *Scheduler) Lags() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.lags
}
