package ask

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/server/httpapi"
	"halden.example/bracket/internal/server/record"
)

type historyCommand struct {
	ID       string        `arg:"" optional:"" help:"Show this one reply in full."`
	At       string        `placeholder:"TIME" help:"Show the last replies up to this time, such as 03:12 or '2027-01-06 03:12:30'. The default is now."`
	Since    time.Duration `help:"Look no further back than this before that time."`
	Client   string        `placeholder:"NAME" help:"Only those to this token, or to callers of this name."`
	Question string        `placeholder:"TEXT" help:"Only those to this standing question, or whose query has this text in it."`
	Refused  bool          `help:"Only refusals."`
	Summary  bool          `help:"Bound the max, min and change of a standing question's groups, and say whether it was ever yes. It needs --question and --since."`
	Limit    int           `default:"20" help:"The most replies to show, up to 10,000."`
	JSON     bool          `name:"json" help:"Print JSON."`
	cli.ConnectionFlags
}

func (c *historyCommand) Run(ctx context.Context) error {
	if c.Summary {
		return c.summarize(ctx)
	}
	if c.ID != "" {
		return c.showOne(ctx)
	}
	search := url.Values{"client": {c.Client}, "question": {c.Question}, "limit": {strconv.Itoa(c.Limit)}}
	until, from := time.Now(), time.UnixMilli(0)
	if c.At != "" {
		var err error
		if until, err = parseTime(c.At, until); err != nil {
			return err
		}
		search.Set("until_ms", strconv.FormatInt(until.UnixMilli(), 10))
	}
	if c.Since != 0 {
		from = until.Add(-c.Since)
		search.Set("from_ms", strconv.FormatInt(from.UnixMilli(), 10))
	}
	if c.Refused {
		search.Set("status", string(api.Refusal))
	}
	var history httpapi.History
	if err := c.CallJSON(ctx, http.MethodGet, "/v1/replies?"+search.Encode(), nil, &history); err != nil {
		return err
	}
	if c.JSON {
		return cli.PrintJSON(history)
	}
	if len(history.Replies) == c.Limit {
		from = time.UnixMilli(history.Replies[c.Limit-1].AtMs)
	}
	cli.PrintGaps(history.Gaps, from)
	fmt.Printf("Replies found: %d.\n", len(history.Replies))
	slices.Reverse(history.Replies)
	cli.PrintTable("TIME\tID\tCLIENT\tQUESTION\tREPLY", cli.RowsOf(history.Replies, c.Limit, func(r record.Record) []any {
		said := replyHeadline((*api.Reply)(&r.Reply))
		if r.Abridged && len(r.Groups) > 0 {
			said += ", abridged"
		}
		if len(r.Blockers) > 0 {
			said += ", blocked by " + firstFew(r.Blockers)
		}
		return []any{time.UnixMilli(r.AtMs).Format(recordTimeLayout), r.ID, r.Caller(), cmp.Or(r.Question, r.Query), said}
	}))
	return nil
}

const recordTimeLayout = time.DateOnly + " " + replyTimeLayout

func (c *historyCommand) showOne(ctx context.Context) error {
	var r record.Record
	if err := c.CallJSON(ctx, http.MethodGet, "/v1/replies/"+url.PathEscape(c.ID), nil, &r); err != nil {
		return err
	}
	if c.JSON {
		return cli.PrintJSON(r)
	}
	asker := strings.TrimSpace(r.Caller() + " " + r.Question + r.Address)
	fmt.Printf("%s\n  asked by %s", cli.TerminalSafe(r.Query), cli.TerminalSafe(asker))
	if r.Accuracy.Given {
		fmt.Printf(", to within %v", r.Accuracy)
	}
	fmt.Printf(", in %v\n  replied at %s, from inventory version %d; its part of the pushes and vouches cost %.3g\n",
		milliseconds(r.DeadlineMs), time.UnixMilli(r.AtMs).Format(recordTimeLayout), r.InventoryVersion, r.SharedCost)
	if r.Abridged {
		fmt.Println("  ABRIDGED: the record leaves out any explanation, and all but 1,000 groups or entries of a list, so the counts below may be too low")
	}
	fmt.Print(describeReply((*api.Reply)(&r.Reply)))
	return nil
}

// parseTime takes a time of day to mean the last one that has passed, in now's time zone.
func parseTime(text string, now time.Time) (time.Time, error) {
	for _, layout := range []string{time.RFC3339, time.DateTime, "2006-01-02 15:04", "2006-01-02T15:04:05"} {
		if t, err := time.ParseInLocation(layout, text, now.Location()); err == nil {
			return t, nil
		}
	}
	for _, layout := range []string{time.TimeOnly, "15:04"} {
		if t, err := time.Parse(layout, text); err == nil {
			t = time.Date(now.Year(), now.Month(), now.Day(), t.Hour(), t.Minute(), t.Second(), t.Nanosecond(), now.Location())
			if t.After(now) {
				t = t.AddDate(0, 0, -1)
			}
			return t, nil
		}
	}
	return time.Time{}, fmt.Errorf("--at must be a time such as 03:12, 03:12:30 or '2027-01-06 03:12', not %.40q", text)
}
