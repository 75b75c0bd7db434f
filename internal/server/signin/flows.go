package signin

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"

	"halden.example/bracket/internal/server/rpc"
)

// The codes of errors. After Pending or SlowDown a device asks again, and after the second it waits 5 s longer each time.
const (
	Pending  = "authorization_pending"
	SlowDown = "slow_down"
	Failed   = "sign_in_failed"
	// ProviderFailed is no fault of the person's.
	ProviderFailed = "provider_failed"
)

func providerFault(cause string) error {
	return rpc.Fail(http.StatusBadGateway, ProviderFailed, "the sign-in provider cannot be used: %.300s", cause)
}

func refuse(format string, args ...any) error {
	return rpc.Fail(http.StatusUnauthorized, Failed, format, args...)
}

// Browser is the body of POST /v1/sign-in/browser.
type Browser struct {
	RedirectURI string `json:"redirect_uri"`
	State       string `json:"state"`
	// Challenge is PKCE's, by S256.
	Challenge string `json:"code_challenge"`
}

// StartInBrowser returns the provider's page.
func (p *Provider) StartInBrowser(ctx context.Context, b Browser) (string, error) {
	if b.RedirectURI == "" || b.State == "" || b.Challenge == "" {
		return "", rpc.Mistake("missing_field", "a sign-in in a browser needs redirect_uri, state and code_challenge")
	}
	x, err := p.begin(p.through(ctx))
	if err != nil {
		return "", err
	}
	x.RedirectURL = b.RedirectURI
	// The nonce ties the ID token to the verifier, even at a provider that ignores PKCE.
	return x.AuthCodeURL(b.State, oidc.Nonce(b.Challenge),
		oauth2.SetAuthURLParam("code_challenge", b.Challenge), oauth2.SetAuthURLParam("code_challenge_method", "S256")), nil
}

// Device is the result of POST /v1/sign-in/device.
type Device struct {
	DeviceCode string `json:"device_code"`
	// The person goes to URL, and enters or confirms UserCode.
	UserCode string `json:"user_code"`
	URL      string `json:"url"`
	EveryMs  int64  `json:"every_ms"`
	// ExpiresInMs is how long the person has.
	ExpiresInMs int64 `json:"expires_in_ms"`
}

// StartOnDevice begins the device flow.
func (p *Provider) StartOnDevice(ctx context.Context) (*Device, error) {
	x, err := p.begin(ctx)
	if err != nil {
		return nil, err
	}
	if x.Endpoint.DeviceAuthURL == "" {
		return nil, providerFault("it does not offer the device flow, so only the console can sign in")
	}
	var options []oauth2.AuthCodeOption
	if x.ClientSecret != "" {
		options = append(options, oauth2.SetAuthURLParam("client_secret", x.ClientSecret))
	}
	started, err := x.DeviceAuth(p.through(ctx), options...)
	if err != nil {
		return nil, explain(err, x.ClientSecret)
	}
	const usualInterval = 5
	return &Device{
		DeviceCode: started.DeviceCode, UserCode: started.UserCode, URL: cmp.Or(started.VerificationURIComplete, started.VerificationURI),
		EveryMs: 1000 * cmp.Or(max(started.Interval, 0), usualInterval), ExpiresInMs: max(time.Until(started.Expiry).Milliseconds(), 0),
	}, nil
}

// Proof is the body of POST /v1/sign-in. It has either a device's code or the other three.
type Proof struct {
	DeviceCode  string `json:"device_code,omitempty"`
	Code        string `json:"code,omitempty"`
	Verifier    string `json:"code_verifier,omitempty"`
	RedirectURI string `json:"redirect_uri,omitempty"`
}

// Finish redeems a code, which works only once.
func (p *Provider) Finish(ctx context.Context, proof Proof) (*Person, error) {
	onDevice := proof.DeviceCode != ""
	if onDevice && proof != (Proof{DeviceCode: proof.DeviceCode}) || !onDevice && (proof.Code == "" || proof.Verifier == "" || proof.RedirectURI == "") {
		return nil, rpc.Mistake("missing_field", "a sign-in needs either device_code alone, or code, code_verifier and redirect_uri")
	}
	x, err := p.begin(ctx)
	if err != nil {
		return nil, err
	}
	ctx = p.through(ctx)
	granted, err := x.redeem(ctx, proof)
	if err != nil {
		return nil, explain(err, x.ClientSecret, proof.DeviceCode, proof.Code, proof.Verifier)
	}
	raw, _ := granted.Extra("id_token").(string)
	id, err := x.provider.Verifier(&oidc.Config{ClientID: p.ClientID}).Verify(ctx, raw)
	if err != nil {
		return nil, refuse("the provider's ID token is not valid: %.300s", err)
	}
	if !onDevice && id.Nonce != oauth2.S256ChallengeFromVerifier(proof.Verifier) {
		return nil, refuse("the provider's ID token belongs to another sign-in")
	}
	return p.identify(ctx, x.provider, id, granted)
}

func (x *exchange) redeem(ctx context.Context, proof Proof) (*oauth2.Token, error) {
	if proof.DeviceCode == "" {
		x.RedirectURL = proof.RedirectURI
		return x.Exchange(ctx, proof.Code, oauth2.VerifierOption(proof.Verifier))
	}
	// DeviceAccessToken would hold the caller's request until the person was done. This asks once.
	return (&clientcredentials.Config{
		ClientID: x.ClientID, ClientSecret: x.ClientSecret, TokenURL: x.Endpoint.TokenURL, AuthStyle: x.Endpoint.AuthStyle,
		EndpointParams: url.Values{"grant_type": {"urn:ietf:params:oauth:grant-type:device_code"}, "device_code": {proof.DeviceCode}},
	}).Token(ctx)
}

// explain hides the secrets, since a provider may quote what it was sent.
func explain(err error, secrets ...string) error {
	answer, answered := errors.AsType[*oauth2.RetrieveError](err)
	if !answered {
		return providerFault(err.Error())
	}
	said := answer.ErrorDescription
	for _, secret := range secrets {
		if secret != "" {
			said = strings.ReplaceAll(said, secret, "***")
		}
	}
	said = strings.TrimSuffix(answer.ErrorCode+": "+said, ": ")
	switch answer.ErrorCode {
	case "":
		return providerFault("it answered " + answer.Response.Status)
	case Pending, SlowDown:
		return rpc.Mistake(answer.ErrorCode, "the person has not yet signed in at the provider")
	case "server_error", "temporarily_unavailable":
		return providerFault(said)
	case "invalid_client":
		said += "; check --oidc-client-id and --oidc-secret-file"
	}
	// RFC 8628 has a device stop at any other error.
	return refuse("the provider refused the sign-in (%.300s)", said)
}
