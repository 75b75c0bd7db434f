package ask

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/cmd/bracket/internal/cli"
)

type watchCommand struct {
	questionFlags
	Every       time.Duration `default:"1s" help:"Time between replies, from 100ms to 60s."`
	ChangesOnly bool          `help:"Print a reply only if its status, verdict, unit or lists have changed or, except for a decision, its interval reaches outside the last one printed."`
	cli.ConnectionFlags
}

func (w *watchCommand) Validate() error { return w.validateRepeated(w.Every) }

func (w *watchCommand) Run(ctx context.Context) error {
	cluster, err := w.Connect()
	if err != nil {
		return err
	}
	defer cluster.Close()
	var printed *api.Reply
	for answer, err := range cluster.Watch(ctx, w.request(), w.Every) {
		reply, err := withRefusal(answer, err)
		if err != nil {
			return err
		}
		if w.ChangesOnly && printed.Covers(reply) {
			continue
		}
		if printed = reply; w.JSON {
			err = json.NewEncoder(os.Stdout).Encode(reply)
		} else {
			_, err = fmt.Print(watchText(reply))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// watchText gives the reply's own time and its question, since a line may be read long after it is printed.
func watchText(r *api.Reply) string {
	instant := time.Now() // A reply with no instant holds at any time.
	if r.InstantMs != 0 {
		instant = time.UnixMilli(r.InstantMs)
	}
	return fmt.Sprintf("%s  %s  for %s\n%s", instant.Format(replyTimeLayout), replyHeadline(r), cli.TerminalSafe(r.Query), replyLists(r))
}
