package operate

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/signin"
)

type loginCommand struct{ cli.ConnectionFlags }

func (c *loginCommand) Run(ctx context.Context) error {
	var started signin.Device
	if err := c.CallJSON(ctx, http.MethodPost, "/v1/sign-in/device", nil, &started); err != nil {
		return err
	}
	fmt.Printf("In any browser, open %s\nThe code is %s. Waiting for you to sign in there.\n", cli.TerminalSafe(started.URL), cli.TerminalSafe(started.UserCode))
	signedIn, err := c.await(ctx, started)
	if err != nil {
		return err
	}
	earlier, err := c.SavedToken()
	if err == nil {
		err = c.SaveToken(signedIn.Secret)
	}
	if err != nil {
		return fmt.Errorf("you signed in, but the token cannot be saved: %w", err)
	}
	who := signedIn.Holder
	rights := string(who.Role)
	if who.Scope != "" {
		rights += " of " + cli.TerminalSafe(who.Scope)
	}
	fmt.Printf("Signed in as %s (%s) until %s.\n", who.Name, rights, time.UnixMilli(who.ExpiresAtMs).Format(time.RFC3339))
	if c.Token != "" {
		fmt.Fprintln(os.Stderr, "BRACKET_TOKEN and --token come before a sign-in, so unset them to use it.")
	}
	if earlier == "" {
		return nil
	}
	if _, err := signOut(ctx, c.ConnectionFlags, earlier); err != nil {
		return fmt.Errorf("the sign-in that this one replaces still works, until it expires or an administrator runs `bracket token revoke`: %w", err)
	}
	return nil
}

// signOut also succeeds for a token that has ended already.
func signOut(ctx context.Context, at cli.ConnectionFlags, token string) (changed admin.Changed, _ error) {
	at.Token = token
	if err := at.CallJSON(ctx, http.MethodDelete, "/v1/sign-in", nil, &changed); !cli.IsUnauthorized(err) {
		return changed, err
	}
	return changed, nil
}

// await goes on through a server's or the provider's trouble, since the person may be halfway through signing in.
func (c *loginCommand) await(ctx context.Context, started signin.Device) (signedIn admin.SignedIn, _ error) {
	const slowDownBy = 5 * time.Second
	giveUp := time.Now().Add(time.Duration(started.ExpiresInMs) * time.Millisecond)
	troubled := false
	for every := time.Duration(started.EveryMs) * time.Millisecond; clock.Sleep(ctx, every); {
		err := c.CallJSON(ctx, http.MethodPost, "/v1/sign-in", signin.Proof{DeviceCode: started.DeviceCode}, &signedIn)
		switch answer, final := errors.AsType[*api.Error](err); {
		case final && answer.Code == signin.SlowDown:
			every += slowDownBy
		case final && answer.Code == signin.Pending:
		case err == nil || final:
			return signedIn, err
		case !troubled:
			troubled = true
			fmt.Fprintf(os.Stderr, "Still trying: %v\n", err)
		}
		if time.Now().After(giveUp) {
			return signedIn, errors.New("the code has expired, so run `bracket login` again")
		}
	}
	return signedIn, errors.New("stopped before you had signed in")
}

type logoutCommand struct{ cli.ConnectionFlags }

// Run keeps a token that it could not end, so that the user can try again.
func (c *logoutCommand) Run(ctx context.Context) error {
	token, err := c.SavedToken()
	if err != nil {
		return err
	}
	if token == "" {
		fmt.Println("You are not signed in at these servers.")
		return nil
	}
	changed, err := signOut(ctx, c.ConnectionFlags, token)
	if err != nil {
		return fmt.Errorf("you are still signed in: %w", err)
	}
	if err := c.SaveToken(""); err != nil {
		return err
	}
	fmt.Println("Signed out.")
	return cli.Confirmed(changed)
}
