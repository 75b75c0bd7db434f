package bench

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"halden.example/bracket/api"
)

const (
	// A Plain asks the next server after one part in tries of the deadline.
	tries = 5
	// fallbackMargin is how long before the deadline it settles for a refusal that another server might have bettered.
	fallbackMargin = 5 * time.Millisecond
	// A try that has lost runs on for up to lingering, since ending it would close its connection.
	lingering   = time.Second
	connections = 10_000
)

// Plain calls as a script with no client library would: one HTTP/1.1 POST for each query, to each server in turn.
// It learns nothing about which servers are well.
type Plain struct {
	urls   []string
	token  string
	client http.Client
	turn   atomic.Uint32
}

// NewPlain takes the servers' base URLs. The token and the file of authorities may be empty.
func NewPlain(urls []string, token, caFile string) (*Plain, error) {
	transport := &http.Transport{MaxIdleConnsPerHost: connections, DisableCompression: true}
	if caFile != "" {
		pem, err := os.ReadFile(caFile)
		if err != nil {
			return nil, err
		}
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(pem)
	}
	return &Plain{urls: urls, token: token, client: http.Client{Transport: transport}}, nil
}

// Connect does nothing: a script's first query pays for its connection.
func (*Plain) Connect(context.Context) {}

// outcome is empty if the server gave no reply.
type outcome struct {
	reply   *api.Reply
	mistake error
}

// Ask returns the first reply. It asks the next server, with what is left of the deadline, after each fifth of that,
// and at once if a server fails or cannot serve.
func (p *Plain) Ask(ctx context.Context, request api.Request) (*api.Reply, error) {
	deadline := time.Duration(request.DeadlineMs) * time.Millisecond
	end, first := time.Now().Add(deadline), int(p.turn.Add(1))
	outcomes := make(chan outcome, len(p.urls))
	fallback := &api.Reply{Status: api.Refusal, Reason: api.NoServer, Low: math.Inf(-1), High: math.Inf(1)}
	next, giveUp := time.NewTimer(deadline), time.NewTimer(deadline)
	for asked, open := 0, 0; ; {
		if asked > 0 {
			request.DeadlineMs = int(time.Until(end).Milliseconds())
		}
		if asked == 0 || asked < len(p.urls) && request.DeadlineMs >= api.MinDeadlineMs {
			go p.post(ctx, p.urls[(first+asked)%len(p.urls)], request, end, outcomes)
			asked, open = asked+1, open+1
			next.Reset(deadline / tries)
		}
		if open == 0 {
			return fallback, nil
		}
		select {
		case <-next.C:
		case <-giveUp.C:
			return fallback, nil
		case o := <-outcomes:
			if o.mistake != nil || o.reply != nil && o.reply.Reason != api.NoQuorum && o.reply.Reason != api.Overloaded {
				return o.reply, o.mistake
			}
			if open--; o.reply != nil {
				fallback = o.reply
				giveUp.Reset(time.Until(end) - fallbackMargin)
			}
		}
	}
}

func (p *Plain) post(ctx context.Context, url string, request api.Request, end time.Time, outcomes chan<- outcome) {
	ctx, cancel := context.WithDeadline(ctx, end.Add(lingering))
	defer cancel()
	var o outcome
	switch status, body, err := p.exchange(ctx, url, request); {
	case err != nil || status >= http.StatusInternalServerError:
	case status != http.StatusOK:
		o.mistake = fmt.Errorf("status %d: %.200s", status, body)
	default:
		o.mistake = json.Unmarshal(body, &o.reply)
	}
	outcomes <- o
}

func (p *Plain) exchange(ctx context.Context, url string, request api.Request) (status int, body []byte, err error) {
	if body, err = json.Marshal(request); err != nil {
		return 0, nil, err
	}
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, url+"/v1/query", bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	if p.token != "" {
		post.Header.Set("Authorization", "Bearer "+p.token)
	}
	response, err := p.client.Do(post)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	return response.StatusCode, body, err
}
