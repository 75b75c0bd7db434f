package ask

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/standing"
)

type questionShowCommand struct {
	Name string `arg:"" help:"The standing question's name."`
	JSON bool   `name:"json" help:"Print JSON."`
	cli.ConnectionFlags
}

func (c *questionShowCommand) Run(ctx context.Context) error {
	var s api.StandingStatus
	if err := c.CallJSON(ctx, http.MethodGet, questionPath(c.Name), nil, &s); err != nil {
		return err
	}
	if c.JSON {
		return cli.PrintJSON(s)
	}
	fmt.Print(describeAlarms(&s))
	return nil
}

func describeAlarms(s *api.StandingStatus) string {
	text := cli.TerminalSafe(s.Name+": "+s.Query) + "\n"
	if settings := alarmSettings(&s.Standing); settings != nil {
		text += strings.Join(settings, ", ") + "\n"
	}
	if s.Reply == nil {
		return text + "There is no reply: " + cli.TerminalSafe(s.Problem) + ".\n" + alarmTable(s, "")
	}
	unit := s.Reply.Unit
	if s.Each {
		unit = "" // The reply's is that of the count.
	}
	text += alarmTable(s, unit)
	if isInDoubt(s) {
		text += "\nSome value may be inside its margin, and the servers have forgotten whether its alarm is on. They can tell once it has left the margin.\n"
	}
	if s.Reply.Status != api.Answer {
		text += fmt.Sprintf("\nThe latest reply was refused, because %s.\n", refusalMeanings[s.Reply.Reason]) + sensorNames("OUT OF RANGE", s.Reply.OutOfRange) + blockerTable(s.Reply)
	}
	return text
}

// isInDoubt reports whether some alarm cannot be told although its reply is a no.
func isInDoubt(s *api.StandingStatus) bool {
	for i, bounds := range standing.Bounds(s) {
		saysNo := bounds.Verdict == api.No || s.Each && s.Reply.Verdict == api.No
		if saysNo && s.ClearMargin > 0 && s.Parts[i].State == api.StateUnknown && s.Parts[i].Hold == 0 {
			return true
		}
	}
	return false
}

func alarmTable(s *api.StandingStatus, unit string) string {
	bounds, rows := standing.Bounds(s), make([]int, len(s.Parts))
	for i := range rows {
		rows[i] = i
	}
	natural := naturalOrder()
	slices.SortStableFunc(rows, func(i, j int) int {
		a, b := s.Parts[i], s.Parts[j]
		return cmp.Or(cmp.Compare(calmness(a), calmness(b)), natural(a.Name(), b.Name()))
	})
	return cli.Table("", "ALARM\tSTATE\tLATEST\tRAISED\tHOLD\tACKNOWLEDGED", cli.RowsOf(rows, len(rows), func(i int) []any {
		part, latest, raised, hold := s.Parts[i], "", "", ""
		if b := bounds[i]; !math.IsInf(b.High-b.Low, 0) {
			latest = intervalText(b.Low, b.High, unit)
		}
		if part.Hold != 0 {
			hold = fmt.Sprint(part.Hold)
		}
		if part.RaisedAtMs != 0 && !part.Cleared {
			raised = time.UnixMilli(part.RaisedAtMs).Format(time.DateTime)
		}
		return []any{partName(part), stateText(part.State), latest, raised, hold, acknowledgedText(part.Acknowledged)}
	}))
}

// calmness is least for the parts that most need an operator.
func calmness(part api.Part) int {
	on := part.Hold != 0
	return slices.Index([]bool{on && part.Acknowledged == nil, on, part.State == api.StateUnknown, part.State == api.StatePending, true}, true)
}

func alarmSettings(q *api.Standing) (settings []string) {
	if q.ClearMargin > 0 {
		settings = append(settings, fmt.Sprint("margin ", q.ClearMargin))
	}
	if q.Severity != "" {
		settings = append(settings, "severity "+q.Severity)
	}
	for _, name := range slices.Sorted(maps.Keys(q.Labels)) {
		settings = append(settings, fmt.Sprintf("%s=%q", name, q.Labels[name]))
	}
	return settings
}

func partName(part api.Part) string {
	if part.Others != nil {
		return fmt.Sprintf("(%d others)", *part.Others)
	}
	return cmp.Or(part.Name(), "(all)")
}

func acknowledgedText(a *api.Acknowledged) string {
	if a == nil {
		return ""
	}
	return "by " + a.By + " at " + time.UnixMilli(a.AtMs).Format(time.DateTime)
}

type questionAckCommand struct {
	Name   string   `arg:"" help:"The standing question's name."`
	Group  string   `xor:"part" help:"Only this group's alarm."`
	Sensor string   `xor:"part" help:"Only this sensor's alarm."`
	Hold   []uint64 `help:"Only the holds with these numbers, which 'question show' gives. Otherwise it is those that are on now."`
	cli.ConnectionFlags
}

func (c *questionAckCommand) Run(ctx context.Context) error {
	seen := api.Acknowledge{Group: c.Group, Sensor: c.Sensor, Holds: c.Hold}
	if len(c.Hold) == 0 { // The change may wait for a leader, and must not take in a hold that begins meanwhile.
		var s api.StandingStatus
		if err := c.CallJSON(ctx, http.MethodGet, questionPath(c.Name), nil, &s); err != nil {
			return err
		}
		seen.Holds = []uint64{}
		for _, part := range s.Parts {
			seen.Holds = append(seen.Holds, part.Hold)
		}
		seen.Holds = slices.Compact(seen.Holds)
	}
	var result admin.AcknowledgedAlarms
	if err := c.CallJSON(ctx, http.MethodPost, questionPath(c.Name)+"/acknowledge", seen, &result); err != nil {
		return err
	}
	fmt.Printf("Acknowledged alarms of %s: %d.\n", c.Name, len(result.Alarms))
	cli.PrintTable("ALARM\tSTATE\tACKNOWLEDGED", cli.RowsOf(result.Alarms, len(result.Alarms), func(part api.Part) []any {
		return []any{partName(part), stateText(part.State), acknowledgedText(part.Acknowledged)}
	}))
	return cli.Confirmed(result.Changed)
}
