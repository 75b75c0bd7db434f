package ask

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/client"
	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/model/query"
)

// questionFlags is what query and watch share.
type questionFlags struct {
	Query            string        `arg:"" help:"Such as 'sum(load{feeder=\"17\"})', or a decision such as 'max(temperature) > 110'."`
	Accuracy         api.Accuracy  `placeholder:"WIDTH" help:"Widest interval that counts as an answer: 400 or 2%. A decision needs none."`
	Deadline         time.Duration `default:"1s" help:"Time allowed for a reply, from 20ms to 60s."`
	MaxAge           time.Duration `placeholder:"DURATION" help:"Accept an answer about an instant up to so long ago, which is quicker and cheaper. At most 60s."`
	List             bool          `help:"Name the sensors that certainly or possibly pass a count's comparison, or hold the min or max, with their values."`
	Show             []string      `placeholder:"LABEL" help:"List the sensors with these labels or numbers, as in feeder,rating."`
	SkipOutOfService bool          `help:"Leave out sensors that are out of service."`
	Client           string        `env:"BRACKET_CLIENT" placeholder:"NAME" help:"Who is asking. The names under one token share its time fairly."`
	JSON             bool          `name:"json" help:"Print replies as JSON."`
}

func (f *questionFlags) Validate() error {
	return cmp.Or(checkTime("--deadline", f.Deadline, api.MinDeadlineMs, api.MaxDeadlineMs), checkTime("--max-age", f.MaxAge, 0, api.MostAgeMs))
}

func (f *questionFlags) validateRepeated(every time.Duration) error {
	return cmp.Or(f.Validate(), checkTime("--every", every, api.MinEveryMs, api.MaxEveryMs))
}

func checkTime(flag string, d time.Duration, leastMs, mostMs int64) error {
	if ms := d.Milliseconds(); ms < leastMs || ms > mostMs {
		return fmt.Errorf("%s must be from %dms to %ds, not %v", flag, leastMs, mostMs/1000, d)
	}
	return nil
}

func (f *questionFlags) request() api.Request {
	return api.Request{
		Query: f.Query, Accuracy: f.Accuracy, DeadlineMs: int(f.Deadline.Milliseconds()), MaxAgeMs: int(f.MaxAge.Milliseconds()),
		List: f.List || len(f.Show) > 0 && query.TakesList(f.Query), Show: f.Show, SkipOutOfService: f.SkipOutOfService, Client: f.Client,
	}
}

type queryCommand struct {
	questionFlags
	Explain      bool   `help:"Show each sensor's interval, and why it was or was not probed."`
	SampledAfter string `placeholder:"now|ID" help:"Use only samples taken after now, or after the reply with this id."`
	cli.ConnectionFlags
}

func (q *queryCommand) Run(ctx context.Context) error {
	q.NoStream = true // One query gains nothing from a stream, and a plain request passes any proxy.
	cluster, err := q.Connect()
	if err != nil {
		return err
	}
	defer cluster.Close()
	request := q.request()
	request.Explain, request.SampledAfter, request.Hurry = q.Explain, q.SampledAfter, true
	// A person who asks for a min wants to know where it is. A short deadline has no time to spare for that.
	unasked := !q.JSON && !request.List && q.Deadline >= time.Second && query.IsExtreme(q.Query)
	request.List = request.List || unasked
	reply, err := withRefusal(cluster.Query(ctx, request))
	if err != nil {
		return err
	}
	switch {
	case q.JSON:
		err = json.NewEncoder(os.Stdout).Encode(reply)
	case unasked:
		_, err = fmt.Print(describeExtreme(*reply))
	default:
		_, err = fmt.Print(describeReply(reply))
	}
	if err == nil && reply.Status != api.Answer {
		return cli.FellShort
	}
	return err
}

// withRefusal turns a refusal back into a reply to print, and says on standard error why no server replied.
func withRefusal(answer *api.Reply, err error) (*api.Reply, error) {
	refusal, ok := errors.AsType[*client.RefusalError](err)
	if !ok {
		return answer, err
	}
	if refusal.Cause != nil {
		fmt.Fprintln(os.Stderr, refusal.Cause)
	}
	return refusal.Reply, nil
}
