package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"time"
)

// mostTLSConnections is far more than one server's queries need. With no limit, each query for a silent server dials it,
// and when it returns, hundreds of handshakes stall the recorder.
const mostTLSConnections = 8

// A site is the servers under test, called with plain HTTP requests: no retries and no failover.
type site struct {
	addresses, ca, token string
	http1                bool
	dialer               net.Dialer
	promptAcks           bool

	urls   []string
	client *http.Client
}

func (s *site) addFlags(flags *flag.FlagSet) {
	flags.StringVar(&s.addresses, "server", "", "HOST:PORT of every server, in the order of their numbers, separated by commas")
	flags.StringVar(&s.ca, "ca", "", "the site's ca.pem; with it, calls use TLS and the token in BRACKET_TOKEN")
	flags.BoolVar(&s.http1, "http1", false, "use HTTP/1.1 instead of HTTP/2")
}

func (s *site) connect() error {
	transport := &http.Transport{Protocols: new(http.Protocols), MaxIdleConnsPerHost: 2000, DialContext: s.dialer.DialContext}
	transport.Protocols.SetHTTP1(s.http1)
	transport.Protocols.SetHTTP2(!s.http1)
	transport.Protocols.SetUnencryptedHTTP2(!s.http1)
	// A machine that loses power closes no connection.
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: time.Second, PingTimeout: 2 * time.Second}
	scheme := "http://"
	if s.ca != "" {
		pem, err := os.ReadFile(s.ca)
		if err != nil {
			return err
		}
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(pem) {
			return fmt.Errorf("%s holds no certificate", s.ca)
		}
		if !s.http1 {
			transport.MaxConnsPerHost = mostTLSConnections
		}
		scheme, s.token = "https://", os.Getenv("BRACKET_TOKEN")
	}
	for _, address := range splitList(s.addresses) {
		s.urls = append(s.urls, scheme+address)
	}
	if s.urls == nil {
		return errors.New("-server is required")
	}
	s.client = &http.Client{Transport: transport}
	return nil
}

// call makes one request of a server, numbered from 1. If the body is cut short, it also returns what came.
func (s *site) call(server int, method, path string, body []byte, patience time.Duration) (int, []byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	response, err := s.send(ctx, server, method, path, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	got, err := io.ReadAll(response.Body)
	return response.StatusCode, got, err
}

func (s *site) send(ctx context.Context, server int, method, path string, body io.Reader) (*http.Response, error) {
	r, err := http.NewRequestWithContext(ctx, method, s.urls[server-1]+path, body)
	if err != nil {
		return nil, err
	}
	if s.token != "" {
		r.Header.Set("Authorization", "Bearer "+s.token)
	}
	if s.promptAcks {
		r.Header.Set("Bracket-Prompt-Acks", "1")
	}
	return s.client.Do(r)
}
