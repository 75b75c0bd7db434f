package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"
)

func init() { register("watch", "Repeat a question and print each reply.", &watchCommand{}) }

type watchCommand struct {
	questionFlags
	Every time.Duration `default:"1s" help:"Time between replies, from 100ms to 60s."`
	connectionFlags
}

func (w *watchCommand) Run(ctx context.Context) error {
	cluster, err := w.connect()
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
