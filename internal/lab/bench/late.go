package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/client"
	"halden.example/bracket/internal/lab/check"
)

// Try is a query's going to a server. Servers count from 1.
type Try struct {
	Server  int     `json:"server"`
	AfterMs float64 `json:"after_ms"`
}

type triesKey struct{}

// noteTries returns a context in which either kind of caller adds to tries.
func noteTries(ctx context.Context, tries *[]Try) context.Context {
	began := time.Now()
	tried := func(server int) { *tries = append(*tries, Try{server + 1, milliseconds(time.Since(began))}) }
	return client.WithTries(context.WithValue(ctx, triesKey{}, tried), tried)
}

// missed reports whether no server replied in time. The judge may yet excuse that.
func missed(r *check.Record) bool {
	return r.Reply == nil || r.Reply.Reason == api.NoServer || r.Overdue()
}

// lateReply is all that a sender knows of one.
type lateReply struct {
	Sender int `json:"sender"`
	*check.Record
	Lag     time.Duration  `json:"lag_ns"`
	Tries   []Try          `json:"tries"`
	Freezes []check.Freeze `json:"freezes"`
}

// WriteLate writes a line of JSON for each query to which no server replied in time.
func (r *Recording) WriteLate(path string, sender int) error {
	var text bytes.Buffer
	for i := range r.Records {
		if !missed(&r.Records[i]) {
			continue
		}
		late := lateReply{Sender: sender, Record: &r.Records[i], Lag: r.Lags[i]}
		if r.Tries != nil {
			late.Tries = r.Tries[i]
		}
		for _, f := range r.Freezes {
			if f.From < late.Received && f.Until > late.Sent {
				late.Freezes = append(late.Freezes, f)
			}
		}
		if err := json.NewEncoder(&text).Encode(late); err != nil {
			return err
		}
	}
	return os.WriteFile(path, text.Bytes(), 0o600)
}
