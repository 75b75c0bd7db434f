package standing

import (
	"slices"

	"halden.example/bracket/internal/model/clock"
)

// A post that waits behind others for longer than grace counts as lost, and has everything sent again, which makes the rest later still.
// So long results go only as fast as the peer reads them. They stay owed meanwhile, and a later round takes an earlier one's place.

const (
	// A result of up to shortResult bytes never waits.
	shortResult = 4 << 10
	// A post takes long results until it has longPost bytes of them, or the peer has mostUnread left to read.
	longPost, mostUnread = 1 << 20, 3 << 20
	// These are about what a group of a reply takes, and a name in any other list, apart from their text.
	bytesPerGroup, bytesPerName = 128, 12
)

// window is the long results that a peer has yet to read, oldest first.
type window []unread

type unread struct {
	sent  clock.Time
	bytes int
}

// takes reports whether some results may join the post that is being made. The peer has read those that left by readTo.
func (w *window) takes(now, readTo clock.Time, results []Result) bool {
	bytes := 0
	for i := range results {
		bytes += results[i].bytes()
	}
	if bytes <= shortResult {
		return true
	}
	*w = slices.DeleteFunc(*w, func(u unread) bool { return u.sent <= readTo })
	all, inPost := 0, 0
	for _, u := range *w {
		if all += u.bytes; u.sent == now {
			inPost += u.bytes
		}
	}
	if inPost >= longPost || all >= mostUnread {
		return false
	}
	*w = append(*w, unread{now, bytes})
	return true
}

// bytes is about what it takes in a post.
func (o *Outcome) bytes() (n int) {
	if o.Reply != nil {
		n = ListBytes(o.Reply)
		for i := range o.Reply.Groups {
			n += bytesPerGroup + len(o.Reply.Groups[i].Value)
		}
	}
	for name := range o.Runs {
		n += bytesPerName + len(name)
	}
	for _, finding := range o.Findings {
		n += 3*bytesPerName + len(finding.Sensor)
	}
	for _, holds := range [...][]Hold{o.On, o.Raised} {
		for _, hold := range holds {
			n += bytesPerName + len(hold.Name)
		}
	}
	for _, names := range [...][]string{o.Uncleared, o.Cleared, o.Off.Listed, o.Beyond.Listed} {
		for _, name := range names {
			n += bytesPerName + len(name)
		}
	}
	return n
}
