package main

import (
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"halden.example/bracket/api"
)

var refusalMeanings = map[api.Reason]string{
	api.Unreachable: "some sensors cannot be reached",
	api.TooSlow:     "some sensors cannot reply within the deadline",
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
	if r.ID != "" {
		fmt.Fprintf(&text, "; as of %s; id %s", time.UnixMilli(r.InstantMs).Format(replyTimeLayout), r.ID)
	}
	text.WriteString("\n")
	if part := r.Reachable; part != nil {
		fmt.Fprintf(&text, "  the %d reachable sensors give %s\n", part.Sensors, intervalText(part.Low, part.High, r.Unit))
	}
	text.WriteString(replyLists(r))
	text.WriteString(replyTable("STATION\tSILENT FOR\tBLOCKING SENSORS", r.BlockedStations, func(b api.BlockedStation) []string {
		return []string{b.Station, (time.Duration(b.SilentMs) * time.Millisecond).String(), strings.Join(b.Sensors, " ")}
	}))
	text.WriteString(replyTable("SENSOR\tSTATION\tINTERVAL\tSEQ\tWHY", r.Explain, func(e api.Explanation) []string {
		return []string{e.Sensor, e.Station, intervalText(e.Low, e.High, ""), fmt.Sprint(e.Seq), string(e.Why)}
	}))
	return text.String()
}

const replyTimeLayout = "15:04:05.000"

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
	return outcome + ": " + bound
}

// replyLists is the parts of a reply that a watcher also shows.
func replyLists(r *api.Reply) string {
	return sensorNames("certain", r.Certain) + sensorNames("possible", r.Possible) + sensorNames("skipped", r.Skipped) +
		replyTable("GROUP\tRESULT\tINTERVAL\tSENSORS", r.Groups, func(g api.Group) []string {
			result := string(g.Verdict)
			if g.Status != api.Answer {
				result = "REFUSED"
			} else if result == "" {
				result = "answer"
			}
			return []string{g.Value, result, intervalText(g.Low, g.High, r.Unit), strconv.Itoa(g.Sensors)}
		})
}

func sensorNames(label string, ids []string) string {
	if len(ids) == 0 {
		return ""
	}
	return fmt.Sprintf("  %s (%d): %s\n", label, len(ids), terminalSafe(strings.Join(ids, " ")))
}

func replyTable[Row any](header string, rows []Row, cells func(Row) []string) string {
	if len(rows) == 0 {
		return ""
	}
	var text strings.Builder
	columns := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintf(columns, "\n  %s\n", header) // a Builder cannot fail
	for _, row := range rows {
		line := cells(row)
		for i := range line {
			line[i] = terminalSafe(line[i])
		}
		_, _ = fmt.Fprintf(columns, "  %s\n", strings.Join(line, "\t"))
	}
	_ = columns.Flush()
	return text.String()
}

// terminalSafe keeps an inventory's text from acting as terminal commands.
func terminalSafe(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return unicode.ReplacementChar
		}
		return r
	}, text)
}

// intervalText shortens the bounds by rounding outward, so that what is printed still holds the truth.
func intervalText(low, high float64, unit string) string {
	if math.IsInf(low, 0) || math.IsInf(high, 0) {
		return "nothing is known"
	}
	text := strconv.FormatFloat(low, 'f', -1, 64)
	if low != high {
		// Four digits of the width, but none of the noise that a sum's outward rounding leaves.
		width := max(high-low, 1e-6*math.Abs(high))
		decimals := max(0, 3-int(math.Floor(math.Log10(width))))
		text = decimalText(low, decimals, -1) + " to " + decimalText(high, decimals, +1)
	}
	return strings.TrimSpace(text + " " + terminalSafe(unit))
}

// decimalText rounds down if direction is -1, and up if it is +1.
func decimalText(value float64, decimals int, direction int64) string {
	text := strconv.FormatFloat(value, 'f', decimals, 64)
	if nearest, _ := strconv.ParseFloat(text, 64); float64(direction)*(nearest-value) < 0 {
		exact, _ := new(big.Rat).SetString(text)
		step, _ := new(big.Rat).SetString(fmt.Sprintf("%de-%d", direction, decimals))
		text = exact.Add(exact, step).FloatString(decimals)
	}
	if decimals > 0 {
		text = strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
	}
	return text
}
