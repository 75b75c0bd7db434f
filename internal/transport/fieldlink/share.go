package fieldlink

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"halden.example/bracket/internal/model/wire"
)

//go:generate go tool msgp -file share.go -o share_gen.go -io=false -tests=false
//msgp:vartuple Share
//msgp:ignore offer

// A share that the process has not confirmed is sent again after offerAgain. A long one may take that long on a thin link.
const offerAgain = 30 * time.Second

// Share is how the registry changes the stations that a field process's certificate names. It is never changed in place.
// A process tells each server which one it has, without the lists. A server that has another, and is not behind, sends that.
type Share struct {
	// Generation and Revision are the registry's, and put shares in order.
	Generation uint64 `json:"-"`
	Revision   uint64 `json:"-"`
	// Digest is zero if both lists are empty.
	Digest uint64 `json:"-"`
	// Given is assigned to the process. Taken is named by its certificate, but assigned to another.
	Given []string `json:"given"`
	Taken []string `json:"taken"`
}

// NewShare takes sorted lists.
func NewShare(given, taken []string) *Share {
	s := &Share{Given: given, Taken: taken}
	if len(given)+len(taken) > 0 {
		lists, _ := s.MarshalMsg(nil) // Appending to a slice cannot fail.
		s.Digest = xxhash.Sum64(lists)
	}
	return s
}

// Stations is all that the process may speak for, sorted, given those of its certificate. It must not be changed.
func (s *Share) Stations(named []string) []string {
	if s.Digest == 0 {
		return named
	} else if len(named) == 0 {
		return s.Given
	}
	kept := slices.DeleteFunc(slices.Clone(named), func(station string) bool {
		_, taken := slices.BinarySearch(s.Taken, station)
		return taken
	})
	return slices.Compact(slices.Sorted(slices.Values(append(kept, s.Given...))))
}

func (s *Share) before(other *Share) bool {
	return cmp.Or(cmp.Compare(s.Generation, other.Generation), cmp.Compare(s.Revision, other.Revision)) < 0
}

func (s *Share) withoutLists() *Share {
	return &Share{Generation: s.Generation, Revision: s.Revision, Digest: s.Digest}
}

func (s *stream) sendShare(share *Share) { s.sendNotice(shareNotice, share) }

func shareReader(most int, take func(*Share)) func([]byte) error {
	return func(data []byte) error {
		s := new(Share)
		if len(data) > most || readNotice(data, s) != nil {
			return wire.ErrMalformed
		}
		take(s)
		return nil
	}
}

// offer is a share that has been sent.
type offer struct {
	digest uint64
	at     time.Time
}

func (l *link) takeShare(told *Share) {
	l.told.Store(told)
	l.offerShare()
}

// offerShare sends nothing to a process that has told of none, as an older one does not.
func (l *link) offerShare() {
	told, last := l.told.Load(), l.offered.Load()
	if told == nil {
		return
	}
	share := l.rights.Share()
	if share == nil || share.Digest == told.Digest || share.before(told) {
		l.offered.Store(nil)
	} else if last == nil || last.digest != share.Digest || time.Since(last.at) >= offerAgain {
		l.offered.Store(&offer{share.Digest, time.Now()})
		l.sendShare(share)
	}
}

// FollowShare tells the servers which share the process has. take is given each later one, and must not block.
func (l *Links) FollowShare(has *Share, take func(*Share)) {
	l.showing.Lock()
	defer l.showing.Unlock()
	l.saveShare = take
	l.tellShare(has)
	l.dropShareAtLevel1()
}

// dropShareAtLevel1 is for servers that were put back to a release which has no assignments, and so will never send another share.
func (l *Links) dropShareAtLevel1() {
	old, assigning := false, false
	for server := range l.streams {
		if s := l.streams[server].Load(); s != nil {
			old, assigning = old || s.levels.Highest < wire.Level2, assigning || s.levels.Lowest >= wire.Level2
		}
	}
	if old && !assigning && l.share != nil && l.share.Digest != 0 {
		l.saveShare(new(Share))
		l.tellShare(new(Share))
	}
}

func (l *Links) tellShare(has *Share) {
	l.share = has.withoutLists()
	for server := range l.streams {
		if s := l.streams[server].Load(); s != nil {
			s.sendShare(l.share)
		}
	}
}

func (l *Links) takeShare(share *Share) {
	l.showing.Lock()
	defer l.showing.Unlock()
	if l.share != nil && !share.before(l.share) {
		l.saveShare(share)
		l.tellShare(share)
	}
}
