package ask

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"halden.example/bracket/cmd/bracket/internal/cli"
)

type watchCommand struct {
	questionFlags
	Every time.Duration `default:"1s" help:"Time between replies, from 100ms to 60s."`
	cli.ConnectionFlags
}

func (w *watchCommand) Run(ctx context.Context) error {
	cluster, err := w.Connect()
	if err != nil {
		return err
	}
	defer cluster.Close()
	for answer, err := range cluster.Watch(ctx, w.request(), w.Every) {
		reply, err := withRefusal(answer, err)
		if err != nil {
			return err
		}
		if w.JSON {
			err = json.NewEncoder(os.Stdout).Encode(reply)
		} else {
			_, err = fmt.Printf("%s  %s\n%s", time.Now().Format(replyTimeLayout), replyHeadline(reply), replyLists(reply))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
