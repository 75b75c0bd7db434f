package operate

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/httpapi"
	"halden.example/bracket/internal/server/registry"
)

type roleCommand struct {
	Map    roleMapCommand    `cmd:"" help:"Give a role to a group's members when they sign in, in place of any that it had."`
	Remove roleRemoveCommand `cmd:"" help:"Take a group's role away, and sign out those who relied on it."`
	List   roleListCommand   `cmd:"" help:"List the groups that have roles."`
}

type groupArgument struct {
	cli.ConnectionFlags
	Group string `arg:"" help:"The group, exactly as the provider names it."`
}

func (g *groupArgument) remap(ctx context.Context, method string, wanted any, done string) error {
	if strings.Trim(g.Group, "./") == "" { // It would change the request's path.
		return fmt.Errorf("%q is not the name of a group", g.Group)
	}
	var result admin.Remapped
	if err := g.CallJSON(ctx, method, "/v1/roles/"+url.PathEscape(g.Group), wanted, &result); err != nil {
		return err
	}
	fmt.Println(done)
	printNames("Signed out, since they had more rights than that", result.SignedOut, "")
	return cli.Confirmed(result.Changed)
}

type roleMapCommand struct {
	groupArgument
	Role  registry.Role `enum:"reader,operator,admin" required:"" help:"reader, operator or admin."`
	Scope *string       `placeholder:"SELECTOR" help:"The only sensors that an operator may change, such as {region=\"north\"}."`
}

func (c *roleMapCommand) Run(ctx context.Context) error {
	return c.remap(ctx, http.MethodPut, admin.NewMapping{Role: c.Role, Scope: c.Scope}, fmt.Sprintf("The group %s has the role %s.", c.Group, c.Role))
}

type roleRemoveCommand struct{ groupArgument }

func (c *roleRemoveCommand) Run(ctx context.Context) error {
	return c.remap(ctx, http.MethodDelete, nil, fmt.Sprintf("The group %s has no role.", c.Group))
}

type roleListCommand struct{ cli.ConnectionFlags }

func (c *roleListCommand) Run(ctx context.Context) error {
	var list httpapi.RoleList
	if err := c.CallJSON(ctx, http.MethodGet, "/v1/roles", nil, &list); err != nil {
		return err
	}
	fmt.Printf("Groups with a role: %d.\n", len(list.Roles))
	cli.PrintTable("GROUP\tROLE\tSCOPE", cli.RowsOf(list.Roles, len(list.Roles), func(m registry.Mapping) []any { return []any{m.Group, m.Role, m.Scope} }))
	return nil
}
