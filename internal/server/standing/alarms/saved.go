package alarms

import (
	"time"

	"halden.example/bracket/internal/model/clock"
)

// Saved carries over a restart an alarm that the log lacks. A program of level 1 reads and writes it too, so the count is given as a time.
type Saved struct {
	Question string    `json:"question"`
	Group    string    `json:"group,omitempty"`
	Digest   uint64    `json:"digest"`
	Held     time.Time `json:"held"`
	Cleared  time.Time `json:"cleared,omitzero"`
	// News says that monitoring may yet have to learn of its end. Cleared cannot tell, since an older release gives the latest no there.
	News bool `json:"news,omitzero"`
}

// mayBeNews is false for an end from a release that gave no counts, since monitoring would take its count for a hold that it missed.
// Such a release's Held is not rounded.
func (s *Saved) mayBeNews(wall time.Time) bool {
	counted := s.Held.Equal(s.Held.Truncate(countEveryMs * time.Millisecond))
	return s.News || counted && max(wall.Sub(s.Held), wall.Sub(s.Cleared)) < newsLasts
}

// Unsaved signals that Save may have something new.
func (b *Book) Unsaved() <-chan struct{} { return b.unsaved }

// Raised counts the holds that the log lacked when this book took them.
func (b *Book) Raised() uint64 { return b.raised }

// Save gives the alarms that the log lacks.
func (b *Book) Save(wall time.Time) (saved []Saved) {
	for p := range b.unlogged {
		s := Saved{Question: p.Question, Group: p.Group, Digest: p.Query, Held: time.UnixMilli(int64(p.Transitions-1) / 2 * countEveryMs)}
		if !p.IsOn() {
			s.Cleared, s.News = wall.Add(p.changedAt-b.served), b.isNews(p)
		}
		saved, p.savedAsNews = append(saved, s), s.News
	}
	return saved
}

// Load takes what an earlier start saved.
func (b *Book) Load(now clock.Time, wall time.Time, saved []Saved) {
	for _, s := range saved {
		a := Alarm{Question: s.Question, Group: s.Group, Transitions: CountAt(s.Held.UnixMilli()), Query: s.Digest}
		if s.Cleared.IsZero() {
			b.learn(now, a)
		} else if a.Transitions++; wall.Sub(s.Cleared) < endLasts {
			if p := b.learn(now, a); !s.mayBeNews(wall) {
				p.changedAt = b.served - max(newsLasts, wall.Sub(s.Cleared))
			}
		}
	}
}
