package ask

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/httpapi"
)

type questionCommand struct {
	Add    questionAddCommand    `cmd:"" help:"Have the cluster repeat a question, and show it in /metrics. This replaces one of the same name."`
	List   questionListCommand   `cmd:"" help:"Show each standing question and its latest reply."`
	Show   questionShowCommand   `cmd:"" help:"Show each alarm of a standing question, and who has acknowledged it."`
	Ack    questionAckCommand    `cmd:"" help:"Say that you have seen the alarms of a question that are on. This ends none of them."`
	Remove questionRemoveCommand `cmd:"" help:"Stop repeating a question."`
}

func questionPath(name string) string { return "/v1/questions/" + url.PathEscape(name) }

type questionAddCommand struct {
	Name string `arg:"" help:"Its label in /metrics."`
	questionFlags
	Every       time.Duration `default:"1s" help:"Time between replies, from 100ms to 60s."`
	For         time.Duration `help:"How long a decision must have been yes before it holds."`
	ClearMargin float64       `help:"End a hold only when the whole interval is this far inside the limit."`
	Severity    string        `help:"That of its alerts: critical, which is the default, warning or info."`
	Label       []string      `sep:"none" placeholder:"NAME=VALUE" help:"A label for its alerts. Give the flag once for each."`
	Each        bool          `help:"Keep an alarm for each sensor that passes, in a decision such as 'count(temperature > 95) > 0'."`
	cli.ConnectionFlags
}

func (c *questionAddCommand) Validate() error {
	if math.IsNaN(c.ClearMargin) || math.IsInf(c.ClearMargin, 0) {
		return errors.New("--clear-margin must be a finite number")
	}
	return c.validateRepeated(c.Every)
}

func (c *questionAddCommand) Run(ctx context.Context) error {
	wanted := api.Standing{Request: c.request(), EveryMs: int(c.Every.Milliseconds()), ForMs: int(c.For.Milliseconds())}
	wanted.ClearMargin, wanted.Severity, wanted.Each, wanted.Labels = c.ClearMargin, c.Severity, c.Each, map[string]string{}
	for _, label := range c.Label {
		name, value, _ := strings.Cut(label, "=")
		if _, twice := wanted.Labels[name]; twice {
			return fmt.Errorf("--label %s is given twice", name)
		}
		wanted.Labels[name] = value
	}
	var changed admin.Changed
	if err := c.CallJSON(ctx, http.MethodPut, questionPath(c.Name), wanted, &changed); err != nil {
		return err
	}
	fmt.Printf("The cluster now asks %s every %v.\n", c.Name, c.Every)
	return cli.Confirmed(changed)
}

type questionRemoveCommand struct {
	Name string `arg:"" help:"The standing question's name."`
	cli.ConnectionFlags
}

func (c *questionRemoveCommand) Run(ctx context.Context) error {
	return c.Remove(ctx, questionPath(c.Name), "Removed "+c.Name+".")
}

type questionListCommand struct {
	JSON bool `name:"json" help:"Print JSON."`
	cli.ConnectionFlags
}

func (c *questionListCommand) Run(ctx context.Context) error {
	var list httpapi.QuestionList
	if err := c.CallJSON(ctx, http.MethodGet, "/v1/questions", nil, &list); err != nil {
		return err
	}
	if c.JSON {
		return cli.PrintJSON(list)
	}
	fmt.Printf("Standing questions: %d.\n", len(list.Questions))
	cli.PrintTable("NAME\tSTATE\tLATEST\tEVERY\tFOR\tQUERY\tOWNER", cli.RowsOf(list.Questions, len(list.Questions), func(s api.StandingStatus) []any {
		return []any{s.Name, statesText(s.Parts), latestText(&s), milliseconds(s.EveryMs), milliseconds(s.ForMs), s.Query, s.Owner}
	}))
	return nil
}

// oldReply is longer than a question takes to be renewed by default.
const oldReply = 5 * time.Second

func latestText(s *api.StandingStatus) string {
	if s.Reply == nil {
		return s.Problem
	}
	text := replyHeadline(s.Reply)
	if skipped := len(s.Reply.Skipped); skipped > 0 {
		text += fmt.Sprintf(" (leaves out %d out of service)", skipped)
	}
	if age := milliseconds(int(s.AgeMs)); age > oldReply {
		text += fmt.Sprintf(" (asked %v ago)", age.Round(time.Second))
	}
	return text
}

func milliseconds(ms int) time.Duration { return time.Duration(ms) * time.Millisecond }

func stateText(state api.State) string {
	return strings.Replace(string(state), string(api.StateUnknown), "cannot tell", 1)
}

// statesText counts the groups or sensors in each state, if there are several.
func statesText(parts []api.Part) string {
	counts := map[string]int{}
	for _, part := range parts {
		state := stateText(part.State)
		if part.Acknowledged != nil {
			state += " (acknowledged)"
		}
		if part.Others == nil || part.State != api.StateNo {
			counts[state]++
		} else if *part.Others > 0 {
			counts[state] += *part.Others
		}
	}
	states := slices.Sorted(maps.Keys(counts))
	for i := 0; i < len(states) && len(parts) > 1; i++ {
		states[i] = fmt.Sprint(counts[states[i]], " ", states[i])
	}
	return strings.Join(states, ", ")
}
