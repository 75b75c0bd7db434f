package ask

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/collate"
	"golang.org/x/text/language"

	"halden.example/bracket/api"
	"halden.example/bracket/cmd/bracket/internal/cli"
)

var refusalMeanings = map[api.Reason]string{
	api.Unreachable: "some sensors are long silent, read badly or outside their limits, or are out of service",
	api.TooSlow:     "some sensors are not known closely enough: they were too slow for the deadline, or a deadband or max_rate keeps them too wide",
	api.NoQuorum:    "the server cannot reach a majority of the cluster, or has not caught up",
	api.Overloaded:  "the servers, or this token's budget, have no room",
	api.NoServer:    "no server replied",
}

// describeReply is a reply in full, for a person.
func describeReply(r *api.Reply) string {
	var text strings.Builder
	text.WriteString(replyHeadline(r) + "\n")
	if r.Status != api.Answer {
		fmt.Fprintf(&text, "  because %s\n", refusalMeanings[r.Reason])
	}
	if r.Unbounded() {
		return text.String()
	}
	fmt.Fprintf(&text, "  %d sensors, %d probed, %d unreachable; cost %g", r.Sensors, r.Probed, r.Unreachable, r.Cost)
	if r.InstantMs != 0 {
		fmt.Fprintf(&text, "; as of %s", time.UnixMilli(r.InstantMs).Format(replyTimeLayout))
	}
	if r.InstantAgeMs != 0 {
		fmt.Fprintf(&text, ", at most %v ago", time.Duration(r.InstantAgeMs)*time.Millisecond)
	}
	if r.ID != "" && r.ID != api.Unnamed {
		fmt.Fprintf(&text, "; id %s", r.ID)
	}
	text.WriteString("\n")
	text.WriteString(replyLists(r))
	text.WriteString(blockerTable(r))
	text.WriteString(replyTable("SENSOR\tSTATION\tINTERVAL\tSEQ\tWHY", r.Explain, func(e api.Explanation) []any {
		return []any{e.Sensor, e.Station, intervalText(e.Low, e.High, ""), e.Seq, e.Why}
	}))
	return text.String()
}

// blockerTable keeps the interval on the screen when a whole region blocks. The stations that have been silent longest come first.
// A reply names only its first blockers, and a station with none of those gets a row only if it is more than slow.
func blockerTable(r *api.Reply) string {
	const mostStations, mostSensors, onlySlowMs = 10, 8, 2000
	shown := slices.DeleteFunc(slices.Clone(r.BlockedStations), func(b api.BlockedStation) bool { return len(b.Sensors) == 0 && b.SilentMs < onlySlowMs })
	slices.SortStableFunc(shown, func(a, b api.BlockedStation) int { return cmp.Compare(b.SilentMs, a.SilentMs) })
	shown = shown[:min(len(shown), mostStations)]
	text := replyTable("STATION\tSILENT FOR\tBLOCKING SENSORS", shown, func(b api.BlockedStation) []any {
		names := cmp.Or(strings.Join(b.Sensors[:min(len(b.Sensors), mostSensors)], " "), "(not named)")
		if rest := len(b.Sensors) - mostSensors; rest > 0 {
			names += fmt.Sprintf(" and %d more", rest)
		}
		return []any{b.Station, time.Duration(b.SilentMs) * time.Millisecond, names}
	})
	if i := slices.IndexFunc(r.BlockedStations, func(b api.BlockedStation) bool { return b.WaitsFor != "" }); i >= 0 {
		text += "  " + cli.Waiting(r.BlockedStations[i].Station, r.BlockedStations[i].WaitsFor) + "\n"
	}
	rest, atLeast := len(r.BlockedStations)-len(shown), ""
	if rest == 0 {
		return text
	} else if len(r.BlockedStations) >= api.MaxBlockers {
		atLeast = "at least "
	}
	return text + fmt.Sprintf("  and %s%d more stations; --json gives the reply's whole list\n", atLeast, rest)
}

const replyTimeLayout = "15:04:05.000"

// oldSample is the age beyond which a reader would not expect a sample to be.
const oldSample = 2 * time.Second

func replyHeadline(r *api.Reply) string {
	var outcome string
	switch {
	case r.Status != api.Answer && r.Verdict != "":
		outcome = fmt.Sprintf("REFUSED (%s), verdict %s", r.Reason, r.Verdict)
	case r.Status != api.Answer:
		outcome = fmt.Sprintf("REFUSED (%s)", r.Reason)
	case r.Verdict != "":
		outcome = string(r.Verdict)
	default:
		outcome = "answer"
	}
	bound := intervalText(r.Low, r.High, r.Unit)
	if len(r.Groups) > 0 {
		bound = fmt.Sprintf("%d groups%s, all within %s", len(r.Groups), groupTally(r.Groups), bound)
	}
	if age := time.Duration(r.SampleAgeMs) * time.Millisecond; age > oldSample {
		bound += fmt.Sprintf(" (oldest sample %s old)", age.Round(100*time.Millisecond))
	}
	return outcome + ": " + bound
}

// replyLists is the parts of a reply that a watcher also shows.
func replyLists(r *api.Reply) string {
	return reachableText(r) + sensorNames("certain", r.Certain) + sensorNames("possible", r.Possible) + sensorNames("skipped", r.Skipped) +
		sensorNames("OUT OF RANGE", r.OutOfRange) + groupTable(r) + listedTable(listedInAll(r), r.Unit)
}

func reachableText(r *api.Reply) string {
	if r.Reachable == nil {
		return ""
	}
	return fmt.Sprintf("  the %d reachable sensors give %s\n", r.Reachable.Sensors, partText(r.Reachable, r.Unit)) + listedTable(r.Reachable.Listed, r.Unit)
}

func partText(part *api.Reachable, unit string) string {
	text := intervalText(part.Low, part.High, unit)
	if part.Verdict != "" {
		text += fmt.Sprintf(" (%s for those alone)", part.Verdict)
	}
	return text
}

func groupTable(r *api.Reply) string {
	header := "GROUP\tRESULT\tINTERVAL\tSENSORS"
	blocked := slices.ContainsFunc(r.Groups, func(g api.Group) bool { return g.Reachable != nil })
	if blocked {
		header += "\tREACHABLE"
	}
	return replyTable(header, inNaturalOrder(r.Groups), func(g api.Group) []any {
		cells := []any{g.Value, groupResult(g), intervalText(g.Low, g.High, r.Unit), g.Sensors}
		if g.Reachable != nil {
			cells = append(cells, fmt.Sprint(g.Reachable.Sensors, " give ", partText(g.Reachable, r.Unit)))
		} else if blocked {
			cells = append(cells, "")
		}
		return cells
	})
}

const refusedGroup = "REFUSED"

func groupResult(g api.Group) string {
	if g.Status != api.Answer {
		return refusedGroup
	}
	return cmp.Or(string(g.Verdict), "answer")
}

// groupTally counts the verdicts and refusals, and names the first groups that are yes.
func groupTally(groups []api.Group) string {
	byResult := map[string][]string{}
	for _, g := range inNaturalOrder(groups) {
		byResult[groupResult(g)] = append(byResult[groupResult(g)], g.Value)
	}
	var counts []string
	for _, result := range []string{string(api.Yes), string(api.No), refusedGroup} {
		if values := byResult[result]; len(values) > 0 && result == string(api.Yes) {
			counts = append(counts, fmt.Sprintf("%d yes: %s", len(values), firstFew(values)))
		} else if len(values) > 0 {
			counts = append(counts, fmt.Sprint(len(values), " ", result))
		}
	}
	if len(counts) == 0 {
		return ""
	}
	return " (" + strings.Join(counts, "; ") + ")"
}

// naturalOrder has 9 before 10.
func naturalOrder() func(a, b string) int {
	return collate.New(language.Und, collate.Numeric).CompareString
}

func inNaturalOrder(groups []api.Group) []api.Group {
	natural := naturalOrder()
	return slices.SortedStableFunc(slices.Values(groups), func(a, b api.Group) int { return natural(a.Value, b.Value) })
}

func firstFew(names []string) string {
	const few = 3
	text := cli.TerminalSafe(strings.Join(names[:min(len(names), few)], " "))
	if len(names) > few {
		text += " and more"
	}
	return text
}

func sensorNames(label string, ids []string) string {
	if len(ids) == 0 {
		return ""
	}
	return fmt.Sprintf("  %s (%d): %s\n", label, len(ids), cli.TerminalSafe(strings.Join(ids, " ")))
}

func replyTable[Row any](header string, rows []Row, cells func(Row) []any) string {
	return cli.Table("  ", header, cli.RowsOf(rows, len(rows), cells))
}
