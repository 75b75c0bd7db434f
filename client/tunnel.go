package client

import (
	"bufio"
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"net"
	"net/http"
	"net/url"

	"golang.org/x/net/http/httpproxy"
)

// tunnels has the company's proxy for each HOST:PORT that needs one. Only TLS goes through it, so it never sees a token.
// Transport.Proxy would not do: it makes the handshake itself, and so would skip the checks of revocation.
type tunnels map[string]*url.URL

// tunnelsTo follows HTTPS_PROXY and NO_PROXY.
func tunnelsTo(servers []string) (tunnels, error) {
	all, proxyFor := tunnels{}, httpproxy.FromEnvironment().ProxyFunc()
	for _, server := range servers {
		u, err := url.Parse(server)
		if err != nil || u.Scheme != "https" {
			continue
		}
		if proxy, _ := proxyFor(u); proxy != nil { // Only plain HTTP can give an error.
			if proxy.Scheme != "http" {
				return nil, fmt.Errorf("HTTPS_PROXY must begin with http://, not %s://; to call %s directly, add it to NO_PROXY", proxy.Scheme, u.Hostname())
			}
			all[addressOf(u)] = proxy
		}
	}
	return all, nil
}

func addressOf(u *url.URL) string {
	return net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), map[string]string{"http": "80", "https": "443"}[u.Scheme]))
}

// firstHop is the host that this machine must find in order to reach a server.
func (t tunnels) firstHop(server *url.URL) string {
	return cmp.Or(t[addressOf(server)], server).Hostname()
}

func (t tunnels) through(dial dialer) dialer {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		proxy := t[address]
		if proxy == nil {
			return dial(ctx, network, address)
		}
		conn, err := dial(ctx, network, addressOf(proxy))
		if err == nil {
			if err = openTunnel(ctx, conn, proxy.User, address); err == nil {
				return conn, nil
			}
			_ = conn.Close()
		}
		return nil, &net.OpError{Op: "dial", Net: network, Err: fmt.Errorf("through HTTPS_PROXY %s: %w", proxy.Host, err)}
	}
}

func openTunnel(ctx context.Context, conn net.Conn, user *url.Userinfo, address string) error {
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{}}
	if user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(conn); err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	// A server says nothing before the client does, so the buffer takes none of its bytes.
	response, err := http.ReadResponse(bufio.NewReader(conn), request) //nolint:bodyclose // The body is the tunnel.
	if err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("it said %.60s; if this server needs no proxy, add it to NO_PROXY", response.Status)
	}
	return nil
}
