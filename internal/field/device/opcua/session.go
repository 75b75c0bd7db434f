package opcua

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/url"
	"sync"
	"time"

	"github.com/gopcua/opcua"
	"github.com/gopcua/opcua/ua"
	"github.com/gopcua/opcua/uacp"
	"github.com/gopcua/opcua/uasc"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/inventory/source"
)

// opcuaSession is a channel to a server, and the session on it. It stands in for opcua.Client, which cannot close
// a session whose login was refused: a station with a wrong password would use up a controller's few sessions.
type opcuaSession struct {
	network *line.Network
	conn    *uacp.Conn
	channel *uasc.SecureChannel
	// faults has what went wrong on the channel, also between requests. ended is the one with which the server gave it up.
	faults chan error
	ended  error
	// token is nil until the server has made a session.
	token   *ua.NodeID
	counted int64
	// timeout is how long the server keeps the session while it is unused.
	timeout time.Duration
}

func openSession(ctx context.Context, n *line.Network, endpoint source.Endpoint) (*opcuaSession, error) {
	discovery := &opcuaSession{network: n}
	offered, err := discovery.endpoints(ctx, endpoint.URL)
	discovery.close()
	if errors.Is(err, ua.StatusBadSecurityPolicyRejected) || errors.Is(err, ua.StatusBadSecurityModeRejected) {
		return nil, fmt.Errorf("the server refuses to list its endpoints without security, which is how a station learns its certificate: allow unsecured discovery on the server (%w)", err)
	}
	if err != nil {
		return nil, err
	}
	login, err := chooseLogin(offered, endpoint, n.Options.Dir)
	if err != nil {
		return nil, err
	}
	s := &opcuaSession{network: n}
	if err := s.logIn(ctx, endpoint.URL, login); err != nil {
		s.close()
		return nil, fmt.Errorf("opening a session (the server must trust this station's certificate and user): %w", err)
	}
	return s, nil
}

func (s *opcuaSession) openChannel(ctx context.Context, address string, config *uasc.Config) error {
	u, err := url.Parse(address)
	if err != nil {
		return err
	}
	conn, err := s.network.Dial(ctx, u.Host)
	if err != nil {
		return err
	}
	if s.conn, err = uacp.NewConn(conn.(*net.TCPConn), nil); err != nil {
		return err
	}
	if err := s.conn.Handshake(ctx, address); err != nil {
		return err
	}
	config.RequestTimeout = 2 * s.network.Options.Wait // Each call's context ends first.
	s.faults = make(chan error, 8)
	if s.channel, err = uasc.NewSecureChannel(address, s.conn, config, s.faults); err != nil {
		return err
	}
	return s.unlessEnded(ctx, s.channel.Open)
}

// unlessEnded fails a request with the error by which the server has ended the channel. The library passes that on only to
// a request that is under way, and not always then. The next would fail with no cause, or wait in full if the connection stays open.
func (s *opcuaSession) unlessEnded(ctx context.Context, request func(context.Context) error) error {
	if s.ended != nil { // Its status is hidden, since a caller would try again for some.
		return errors.New("the server has ended the channel: " + s.ended.Error())
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var watching sync.WaitGroup
	watching.Go(func() {
		for ctx.Err() == nil || len(s.faults) > 0 {
			select {
			case fault := <-s.faults:
				if _, ends := errors.AsType[*uacp.Error](fault); ends {
					s.ended = fault
					cancel()
				}
			case <-ctx.Done():
			}
		}
	})
	err := request(ctx)
	cancel()
	if watching.Wait(); err != nil && s.ended != nil {
		return s.ended
	}
	return err
}

func (s *opcuaSession) endpoints(ctx context.Context, address string) ([]*ua.EndpointDescription, error) {
	if err := s.openChannel(ctx, address, opcua.DefaultClientConfig()); err != nil {
		return nil, err
	}
	response, err := call[*ua.GetEndpointsResponse](ctx, s, &ua.GetEndpointsRequest{EndpointURL: address})
	if err != nil {
		return nil, err
	}
	return response.Endpoints, nil
}

func (s *opcuaSession) logIn(ctx context.Context, address string, login opcuaLogin) error {
	if err := s.openChannel(ctx, address, login.channel); err != nil {
		return err
	}
	nonce := make([]byte, 32)
	rand.Read(nonce)
	session, err := call[*ua.CreateSessionResponse](ctx, s, &ua.CreateSessionRequest{
		ClientDescription: &ua.ApplicationDescription{
			ApplicationURI: login.application, ProductURI: "urn:bracket",
			ApplicationName: ua.NewLocalizedText("Bracket station"), ApplicationType: ua.ApplicationTypeClient,
		},
		EndpointURL: address, SessionName: "Bracket " + rand.Text(), ClientNonce: nonce, ClientCertificate: login.channel.Certificate,
		// A session that a crash leaves behind lasts no longer than an idle connection would have.
		RequestedSessionTimeout: float64(line.IdleLimit.Milliseconds()),
	})
	if err != nil {
		return err
	}
	s.token, s.timeout = session.AuthenticationToken, line.IdleLimit
	if granted := session.RevisedSessionTimeout; granted > 0 && granted < float64(s.timeout.Milliseconds()) {
		s.timeout = time.Duration(granted * float64(time.Millisecond))
	}
	server := login.channel.RemoteCertificate
	if err := s.channel.VerifySessionSignature(server, nonce, session.ServerSignature.Signature); err != nil {
		return err
	}
	signature, algorithm, err := s.channel.NewSessionSignature(server, session.ServerNonce)
	if err != nil {
		return err
	}
	var identity any = &ua.AnonymousIdentityToken{PolicyID: login.token.PolicyID}
	if login.user != "" {
		secret, algorithm, err := s.channel.EncryptUserPassword(login.token.SecurityPolicyURI, login.password, server, session.ServerNonce)
		if err != nil {
			return err
		}
		identity = &ua.UserNameIdentityToken{PolicyID: login.token.PolicyID, UserName: login.user, Password: secret, EncryptionAlgorithm: algorithm}
	}
	_, err = call[*ua.ActivateSessionResponse](ctx, s, &ua.ActivateSessionRequest{
		ClientSignature:    &ua.SignatureData{Algorithm: algorithm, Signature: signature},
		UserIdentityToken:  ua.NewExtensionObject(identity),
		UserTokenSignature: &ua.SignatureData{},
	})
	return err
}

func call[R ua.Response](ctx context.Context, s *opcuaSession, request ua.Request) (response R, err error) {
	defer s.countBytes()
	take := func(got ua.Response) error {
		var ok bool
		if response, ok = got.(R); !ok {
			return fmt.Errorf("a %T was answered with a %T", request, got)
		}
		return nil
	}
	err = s.unlessEnded(ctx, func(ctx context.Context) error { return s.channel.SendRequest(ctx, request, s.token, take) })
	return response, err
}

func (s *opcuaSession) countBytes() {
	total := max(s.counted, line.Carried(s.conn.TCPConn))
	s.network.Bytes.Add(total - s.counted)
	s.counted = total
}

// close ends as much as was opened.
func (s *opcuaSession) close() {
	if s.conn == nil {
		return
	}
	if s.token != nil {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_, _ = call[*ua.CloseSessionResponse](ctx, s, &ua.CloseSessionRequest{DeleteSubscriptions: true})
	}
	if s.channel != nil {
		_ = s.channel.Close()
	}
	s.countBytes()
	_ = s.conn.Close()
}
