package bench

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/script"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/transport/socket"
)

const (
	// A try that has lost runs on for up to lingering, since ending it would close its connection.
	lingering = time.Second
	// There are as many scripts as queries leave within usualWait, and at most mostScripts. Further ones connect when they ask.
	usualWait, mostScripts = 200 * time.Millisecond, 3000
	// mostConnections keeps a sender within its ports.
	mostConnections = 28_000
)

// Plain calls as a script with no client library would: one HTTP/1.1 POST for each query, to each server in turn.
// It learns nothing about which servers are well.
type Plain struct {
	servers []*pool
	turn    atomic.Uint32
	// scripts is how many connections to each server are open from the start.
	scripts int
}

// NewPlain takes the servers' base URLs, and the queries that are to come. The token and the file of authorities may be empty.
func NewPlain(urls []string, token, caFile string, queries []workload.Query) (*Plain, error) {
	trust := new(tls.Config)
	if caFile != "" {
		pem, err := os.ReadFile(caFile)
		if err != nil {
			return nil, err
		}
		trust.RootCAs = x509.NewCertPool()
		trust.RootCAs.AppendCertsFromPEM(pem)
	}
	p := &Plain{scripts: min(busiest(queries, usualWait), mostScripts)}
	mostOpen := max(1, min(socket.OpenFileLimit()*9/10, mostConnections)/len(urls))
	p.scripts = min(p.scripts, mostOpen)
	for _, url := range urls {
		server, err := newPool(url, token, trust, mostOpen)
		if err != nil {
			return nil, err
		}
		p.servers = append(p.servers, server)
	}
	return p, nil
}

// busiest is the most queries that leave within any span of that length.
func busiest(queries []workload.Query, span time.Duration) (most int) {
	first := 0
	for i := range queries {
		for queries[i].At-queries[first].At > span {
			first++
		}
		most = max(most, i-first+1)
	}
	return most
}

// Connect opens the connections of scripts that were running before the workload began.
func (p *Plain) Connect(ctx context.Context) {
	var dialling sync.WaitGroup
	for _, server := range p.servers {
		dialling.Go(func() { server.fill(ctx, p.scripts) })
	}
	dialling.Wait()
}

// Ask asks the next server, with what is left of the deadline, after each fifth of that, and at once if a server fails or cannot serve.
// It returns the first answer. A refusal waits for the tries before it, since those had more time, and it was not the whole query that was refused.
func (p *Plain) Ask(ctx context.Context, request api.Request) (*api.Reply, error) {
	deadline := time.Duration(request.DeadlineMs) * time.Millisecond
	end, first := time.Now().Add(deadline), int(p.turn.Add(1))
	a := &asking{outcomes: make(chan outcome, len(p.servers))}
	tries := script.NewTries()
	timer := time.NewTimer(deadline)
	defer timer.Stop()
	// It does not wait for ctx, since thousands of goroutines would queue for that channel's lock.
	for nextAt := time.Now(); ctx.Err() == nil; {
		if tries.Asked() > 0 {
			request.DeadlineMs = int(time.Until(end).Milliseconds())
		}
		more := tries.Asked() == 0 || tries.MayAsk(len(p.servers), request.DeadlineMs)
		if more && !time.Now().Before(nextAt) {
			body, err := json.Marshal(request)
			if err != nil {
				return nil, err
			}
			server := (first + tries.Asked()) % len(p.servers)
			if tried, wanted := ctx.Value(triesKey{}).(func(int)); wanted {
				tried(server)
			}
			p.servers[server].post(body, &try{asking: a, number: tries.Ask(), end: end.Add(lingering)})
			nextAt = time.Now().Add(deadline / script.TriesInDeadline)
		}
		wait := tries.Patience(time.Until(end), deadline, a.written.Load() > 0)
		if tries.Open() == 0 || wait <= 0 && len(a.outcomes) == 0 {
			return tries.Fallback, nil
		} else if more {
			wait = min(wait, time.Until(nextAt))
		}
		timer.Reset(wait)
		if o, came := await(a.outcomes, timer); came {
			reply, mistake := o.decode()
			if mistake != nil {
				return nil, mistake
			} else if tries.Ended(o.number, reply) {
				return tries.Fallback, nil
			}
			nextAt = time.Now()
		}
	}
	return nil, ctx.Err()
}

// await prefers an outcome to the timer, if both came while its goroutine waited for a core.
func await(outcomes <-chan outcome, timer *time.Timer) (_ outcome, came bool) {
	select {
	case o := <-outcomes:
		return o, true
	case <-timer.C:
		if len(outcomes) == 0 {
			return outcome{}, false
		}
		return <-outcomes, true
	}
}

// decode returns nil if the server gave no reply. Only the tries that are still wanted are decoded.
func (o outcome) decode() (reply *api.Reply, mistake error) {
	switch {
	case o.status == 0 || o.status >= http.StatusInternalServerError:
		return nil, nil
	case o.status == http.StatusOK:
		reply = new(api.Reply)
		return reply, reply.UnmarshalJSON(o.body)
	default:
		return nil, fmt.Errorf("status %d: %.200s", o.status, o.body)
	}
}
