package ask

import (
	"fmt"
	"strings"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/cmd/bracket/internal/cli"
)

var refusalMeanings = map[api.Reason]string{
	api.Unreachable: "some sensors are long silent, read badly or are out of service",
	api.TooSlow:     "some sensors did not reply within the deadline",
	api.NoQuorum:    "the server cannot reach a majority of the cluster",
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
	if r.Reason == api.NoServer {
		return text.String()
	}
	fmt.Fprintf(&text, "  %d sensors, %d probed, %d unreachable; cost %g", r.Sensors, r.Probed, r.Unreachable, r.Cost)
	if r.InstantMs != 0 {
		fmt.Fprintf(&text, "; as of %s", time.UnixMilli(r.InstantMs).Format(replyTimeLayout))
	}
	if r.ID != "" {
		fmt.Fprintf(&text, "; id %s", r.ID)
	}
	text.WriteString("\n")
	if part := r.Reachable; part != nil {
		fmt.Fprintf(&text, "  the %d reachable sensors give %s\n", part.Sensors, intervalText(part.Low, part.High, r.Unit))
	}
	text.WriteString(replyLists(r))
	text.WriteString(replyTable("STATION\tSILENT FOR\tBLOCKING SENSORS", r.BlockedStations, func(b api.BlockedStation) []any {
		return []any{b.Station, time.Duration(b.SilentMs) * time.Millisecond, strings.Join(b.Sensors, " ")}
	}))
	text.WriteString(replyTable("SENSOR\tSTATION\tINTERVAL\tSEQ\tWHY", r.Explain, func(e api.Explanation) []any {
		return []any{e.Sensor, e.Station, intervalText(e.Low, e.High, ""), e.Seq, e.Why}
	}))
	return text.String()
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
		bound = fmt.Sprintf("%d groups, all within %s", len(r.Groups), bound)
	}
	if age := time.Duration(r.SampleAgeMs) * time.Millisecond; age > oldSample {
		bound += fmt.Sprintf(" (oldest sample %s old)", age.Round(100*time.Millisecond))
	}
	return outcome + ": " + bound
}

// replyLists is the parts of a reply that a watcher also shows.
func replyLists(r *api.Reply) string {
	return sensorNames("certain", r.Certain) + sensorNames("possible", r.Possible) + sensorNames("skipped", r.Skipped) +
		sensorNames("OUT OF RANGE", r.OutOfRange) +
		replyTable("GROUP\tRESULT\tINTERVAL\tSENSORS", r.Groups, func(g api.Group) []any {
			result := string(g.Verdict)
			if g.Status != api.Answer {
				result = "REFUSED"
			} else if result == "" {
				result = "answer"
			}
			return []any{g.Value, result, intervalText(g.Low, g.High, r.Unit), g.Sensors}
		})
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
