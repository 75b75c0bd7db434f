package ask

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"halden.example/bracket/api"
	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/model/query"
)

// listedInAll is a reply's list, followed by those of its groups.
func listedInAll(r *api.Reply) []api.Listed {
	all := slices.Clone(r.Listed)
	for _, g := range inNaturalOrder(r.Groups) {
		for _, sensor := range g.Listed {
			sensor.Group = g.Value
			all = append(all, sensor)
		}
	}
	return all
}

func listedTable(listed []api.Listed, unit string) string {
	if len(listed) == 0 {
		return ""
	}
	if unit == query.CountUnit {
		unit = ""
	}
	header, labels := []string{"SENSOR", "VALUE"}, slices.Sorted(maps.Keys(listed[0].Labels))
	grouped := slices.ContainsFunc(listed, func(l api.Listed) bool { return l.Group != "" })
	if grouped {
		header = append(header, "GROUP")
	}
	for _, name := range labels {
		header = append(header, strings.ToUpper(cli.TerminalSafe(name)))
	}
	return replyTable(strings.Join(header, "\t"), listed, func(l api.Listed) []any {
		cells := []any{l.ID, intervalText(l.Low, l.High, unit)}
		if grouped {
			cells = append(cells, l.Group)
		}
		for _, name := range labels {
			cells = append(cells, l.Labels[name])
		}
		return cells
	})
}

// describeExtreme is describeReply, with one line in place of the lists.
func describeExtreme(r api.Reply) string {
	holder := holderText(&r)
	r.Certain, r.Possible, r.Listed = nil, nil, nil
	headline, rest, _ := strings.Cut(describeReply(&r), "\n")
	return headline + "\n" + holder + rest
}

// holderText names the sensors that hold a min or a max, or else those that may, the likeliest first.
func holderText(r *api.Reply) string {
	if r.Status != api.Answer {
		return "" // It may well be a blocker, and those are named.
	}
	if len(r.Certain) > 0 {
		return fmt.Sprintf("  at %s\n", firstFew(r.Certain))
	}
	var ids []string
	for _, sensor := range r.Listed {
		ids = append(ids, sensor.ID)
	}
	if ids == nil {
		return ""
	}
	return fmt.Sprintf("  at one of %d sensors: %s\n", len(r.Possible), firstFew(ids))
}
