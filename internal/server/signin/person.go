package signin

import (
	"context"
	"maps"
	"slices"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
)

// Person is someone for whom the provider has vouched.
type Person struct {
	Name    string   `json:"name"`
	Subject string   `json:"subject"`
	Groups  []string `json:"groups"`
}

type claims map[string]any

func (p *Provider) identify(ctx context.Context, provider *discovery, id *oidc.IDToken, granted *oauth2.Token) (*Person, error) {
	var told claims
	if err := id.Claims(&told); err != nil || id.Subject == "" {
		return nil, refuse("the provider's ID token names nobody")
	}
	if party, named := told["azp"]; named && party != p.ClientID {
		return nil, refuse("the provider's ID token was issued to another client")
	}
	names := []string{"preferred_username", "email", "sub"}
	if p.NameClaim != "" {
		names = []string{p.NameClaim}
	}
	// The standard lets a provider keep all but the subject out of the ID token.
	if (told[names[0]] == nil || told[p.GroupsClaim] == nil) && provider.UserInfoEndpoint() != "" {
		var more claims
		info, err := provider.UserInfo(ctx, oauth2.StaticTokenSource(granted))
		if err != nil || info.Subject != id.Subject || info.Claims(&more) != nil {
			// Going on would let a name depend on whether userinfo is up. The error may quote the access token.
			return nil, refuse("the provider's userinfo endpoint did not describe the person, and the ID token lacks %q or %q. "+
				"Try again, or give --oidc-name-claim and --oidc-groups-claim claims that it has: %.40q", names[0], p.GroupsClaim, slices.Sorted(maps.Keys(told)))
		}
		maps.Copy(more, told)
		told = more
	}
	if verified := told["email_verified"]; verified == false || verified == "false" {
		if p.NameClaim == "email" {
			return nil, refuse("the provider has not verified this person's email address, so it cannot be their name")
		}
		delete(told, "email")
	}
	person := &Person{Subject: id.Subject, Groups: told.texts(p.GroupsClaim)}
	for _, claim := range names {
		if name, _ := told[claim].(string); person.Name == "" {
			person.Name = name
		}
	}
	switch sent := slices.Sorted(maps.Keys(told)); {
	case person.Name == "":
		return nil, refuse("the provider sent no claim %q, for --oidc-name-claim, but only %.40q", p.NameClaim, sent)
	case told[p.GroupsClaim] == nil && told.refersTo(p.GroupsClaim):
		return nil, refuse("%.130q is in too many groups for an ID token: have the provider send only those that are assigned to Bracket", person.Name)
	case told[p.GroupsClaim] == nil:
		return nil, refuse("%.130q is in no group, or --oidc-groups-claim is wrong: the provider sent no claim %q, but only %.40q", person.Name, p.GroupsClaim, sent)
	}
	return person, nil
}

// refersTo reports whether the provider says that a claim is kept elsewhere.
func (c claims) refersTo(name string) bool {
	elsewhere, _ := c["_claim_names"].(map[string]any)
	return elsewhere[name] != nil
}

// texts also takes a lone text, which some providers send in place of a list of one.
func (c claims) texts(name string) (texts []string) {
	list, isList := c[name].([]any)
	if !isList {
		list = []any{c[name]}
	}
	for _, item := range list {
		if text, ok := item.(string); ok {
			texts = append(texts, text)
		}
	}
	return texts
}
