package ask

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/text/collate"
	"golang.org/x/text/language"

	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/server/httpapi"
	"halden.example/bracket/internal/server/summary"
)

// Validate refuses what a summary would have to ignore.
func (c *historyCommand) Validate() error {
	switch {
	case !c.Summary:
	case c.ID != "" || c.Client != "" || c.Refused:
		return errors.New("--summary takes all of a standing question's replies, so it cannot go with an id, --client or --refused")
	case c.Question == "":
		return errors.New("--summary needs --question, with the name of a standing question")
	case c.Since <= 0:
		return errors.New("--summary needs --since, with a length of time such as 15m")
	}
	return nil
}

func (c *historyCommand) summarize(ctx context.Context) error {
	parameters := url.Values{"since": {c.Since.String()}}
	if c.At != "" {
		until, err := parseTime(c.At, time.Now())
		if err != nil {
			return err
		}
		parameters.Set("until_ms", strconv.FormatInt(until.UnixMilli(), 10))
	}
	var s httpapi.QuestionSummary
	if err := c.CallJSON(ctx, http.MethodGet, questionPath(c.Question)+"/summary?"+parameters.Encode(), nil, &s); err != nil {
		return err
	}
	if c.JSON {
		return cli.PrintJSON(s)
	}
	fmt.Printf("%s\n%d replies from %s to %s.\n", cli.TerminalSafe(s.Query), s.Replies, cli.DateText(s.FromMs), cli.DateText(s.UntilMs))
	cli.PrintGaps(s.Gaps, time.UnixMilli(s.FromMs))
	fmt.Print(summaryText(&s.Summary))
	return nil
}

func summaryText(s *summary.Summary) string {
	var text strings.Builder
	if s.Edited > 0 {
		fmt.Fprintf(&text, "The question has been edited, so %d other replies are left out.\n", s.Edited)
	}
	if s.Awaited {
		text.WriteString("A reply of that time is still on its way. Ask again in a moment.\n")
	}
	const mostSilences = 3
	for _, silence := range s.Silences[:min(len(s.Silences), mostSilences)] {
		fmt.Fprintf(&text, "There is no reply from %s to %s.\n", cli.DateText(silence.FromMs), cli.DateText(silence.UntilMs))
	}
	if len(s.Silences) > mostSilences {
		text.WriteString("There are more such times, which --json lists.\n")
	}
	order := collate.New(language.Und, collate.Numeric)
	groups := slices.SortedStableFunc(slices.Values(s.Groups), func(a, b summary.Group) int { return order.CompareString(a.Value, b.Value) })
	return text.String() + cli.Table("", "GROUP\tREPLIES\tMAX\tMIN\tEVER\tCHANGE", cli.RowsOf(groups, len(groups), func(g summary.Group) []any {
		change := "refused: " + strings.ReplaceAll(string(g.ChangeRefused), "_", " ")
		if g.Change != nil {
			change = fmt.Sprintf("%s in %v", boundsText(g.Change.Bounds, s.Unit), time.Duration(g.Change.UntilMs-g.Change.FromMs)*time.Millisecond)
		}
		return []any{cmp.Or(g.Value, "-"), g.Replies, boundsText(g.Max, s.Unit), boundsText(g.Min, s.Unit), cmp.Or(g.Ever, "-"), change}
	}))
}

func boundsText(b summary.Bounds, unit string) string {
	const decimals = 3
	switch {
	case b.Low != nil && b.High != nil:
		return intervalText(*b.Low, *b.High, unit)
	case b.Low != nil:
		return strings.TrimSpace("at least " + decimalText(*b.Low, decimals, -1) + " " + unit)
	case b.High != nil:
		return strings.TrimSpace("at most " + decimalText(*b.High, decimals, +1) + " " + unit)
	}
	return "unknown"
}
