package operate

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/httpapi"
	"halden.example/bracket/internal/server/registry"
)

type tokenCommand struct {
	Add    tokenAddCommand    `cmd:"" help:"Make a token and print it. It cannot be shown again."`
	Revoke tokenRevokeCommand `cmd:"" help:"End a token, or all of a person's sign-ins, and their open watches."`
	List   tokenListCommand   `cmd:"" help:"List the tokens that 'token add' made, and then those of people who have signed in."`
}

type tokenAddCommand struct {
	cli.ConnectionFlags
	Name     string            `arg:"" help:"Who it is for. The record of replies shows this name."`
	Role     registry.Role     `enum:"reader,operator,admin" default:"reader" help:"reader, operator or admin. An operator may change only labels, marks of service and its own standing questions."`
	Priority registry.Priority `enum:"low,normal,high" default:"normal" help:"low, normal or high. Under overload, each step doubles the token's share."`
	Budget   float64           `placeholder:"COST" help:"The field cost per second that its probes may spend. Without it there is no limit."`
	Expires  *time.Duration    `placeholder:"12h" help:"How long it lasts. Without it, the token lasts until it is revoked."`
	Scope    *string           `placeholder:"SELECTOR" help:"The only sensors that an operator may change, such as {region=\"north\"}."`
}

func (c *tokenAddCommand) Run(ctx context.Context) error {
	var issued admin.IssuedToken
	wanted := admin.NewToken{Name: c.Name, Role: c.Role, Priority: c.Priority, Budget: c.Budget, Scope: c.Scope}
	if c.Expires != nil {
		wanted.ExpiresInMs = new(c.Expires.Milliseconds())
	}
	if err := c.CallJSON(ctx, http.MethodPost, "/v1/tokens", wanted, &issued); err != nil {
		return err
	}
	if _, err := fmt.Println(issued.Secret); err != nil {
		return fmt.Errorf("the token was made, but its secret is lost, so revoke %s and add it again: %w", c.Name, err)
	}
	return cli.Confirmed(issued.Changed)
}

type tokenRevokeCommand struct {
	cli.ConnectionFlags
	Name string `arg:"" help:"The token's name."`
}

func (c *tokenRevokeCommand) Run(ctx context.Context) error {
	return c.Remove(ctx, "/v1/tokens/"+url.PathEscape(c.Name), "Revoked "+c.Name+".")
}

type tokenListCommand struct{ cli.ConnectionFlags }

func (c *tokenListCommand) Run(ctx context.Context) error {
	var list httpapi.TokenList
	if err := c.CallJSON(ctx, http.MethodGet, "/v1/tokens", nil, &list); err != nil {
		return err
	}
	fmt.Printf("Tokens besides the site administrator's: %d.\n", len(list.Tokens))
	cli.PrintTable("NAME\tROLE\tPRIORITY\tBUDGET\tEXPIRES\tSCOPE", cli.RowsOf(list.Tokens, len(list.Tokens), func(t registry.Token) []any {
		budget := "no limit"
		if t.Budget > 0 {
			budget = fmt.Sprint(t.Budget, "/s")
		}
		expires := "never"
		if t.ExpiresAtMs != 0 {
			expires = time.UnixMilli(t.ExpiresAtMs).Format(time.RFC3339)
		}
		return []any{t.Name, t.Role, t.Priority, budget, expires, t.Scope}
	}))
	return nil
}
