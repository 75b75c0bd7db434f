package registry

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"halden.example/bracket/internal/engine/placement"
	"halden.example/bracket/internal/server/trail"
)

// Hold puts off healing until a time, in Unix milliseconds. The zero value is none.
type Hold struct {
	UntilMs int64  `json:"until_ms"`
	By      string `json:"by"`
	Reason  string `json:"reason"`
}

// Left is zero once it has ended.
func (h Hold) Left(now time.Time) time.Duration { return max(0, time.UnixMilli(h.UntilMs).Sub(now)) }

func describeHold(d *trail.Draft, old, next Hold) {
	until := func(h Hold) string {
		if h.UntilMs == 0 {
			return ""
		}
		return time.UnixMilli(h.UntilMs).UTC().Format(time.RFC3339)
	}
	d.Set(trail.Site, "site", "healing_held_until", until(old), until(next))
	d.Set(trail.Site, "site", "healing_held_for", old.Reason, next.Reason)
}

// describePlacement lists the servers that have become absent or are back, and the moves that have finished. It is nil if there are none.
func describePlacement(old, next *placement.Table) *trail.Draft {
	made := int(next.History.Moves - old.History.Moves)
	if made <= 0 && slices.Equal(old.Absent, next.Absent) {
		return nil
	}
	draft := new(trail.Draft)
	for _, server := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(old.Absent, next.Absent)))) {
		absentIn := func(t *placement.Table) string { return strconv.FormatBool(slices.Contains(t.Absent, server)) }
		draft.Set(trail.Server, strconv.Itoa(server), "absent", absentIn(old), absentIn(next))
	}
	for _, m := range next.History.Latest[max(0, len(next.History.Latest)-max(0, made)):] {
		name := fmt.Sprint(m.Partition)
		if draft.Set(trail.Partition, name, "servers", ListServers(m.From), ListServers(m.To)); m.Rebuilt {
			draft.Set(trail.Partition, name, "rebuilt", "", "true")
		}
	}
	return draft
}

// ListServers parts their numbers with commas.
func ListServers(servers []int) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(servers), "[]"), " ", ",")
}
