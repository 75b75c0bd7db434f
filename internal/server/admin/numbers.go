package admin

import (
	"errors"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

// numberMistakes finds the standing questions that a site's numbers do not suit. It does no work until one uses any.
type numberMistakes struct {
	site *inventory.Site
	// inUse saves work on the slices that it shares.
	catalog, inUse *query.Catalog
}

func (a *Admin) numberMistakesIn(site *inventory.Site) *numberMistakes {
	return &numberMistakes{site: site, inUse: a.host.Catalog()}
}

func (n *numberMistakes) of(q *api.Standing) error {
	if !query.UsesNumbers(q.Query) {
		return nil
	}
	if n.catalog == nil && n.inUse != nil && n.inUse.Site() == n.site {
		n.catalog = n.inUse
	} else if n.catalog == nil {
		n.catalog = query.NewSiteCatalog(n.site, 0, n.inUse)
	}
	_, err := n.catalog.Resolve(q.Query, q.SkipOutOfService)
	if mistake, ok := errors.AsType[*api.Error](err); ok && (mistake.Code == query.CodeMissingNumber || mistake.Code == query.CodeMixedNumbers) {
		return err
	}
	return nil
}

// checkNumbersKept refuses a change that would silence a standing question, since one new sensor with no rating would do so for all the others.
func (a *Admin) checkNumbersKept(state *registry.State, next *inventory.Site) error {
	if len(state.Questions) == 0 {
		return nil
	}
	before, after := a.numberMistakesIn(state.Site), a.numberMistakesIn(next)
	for i := range state.Questions {
		q := &state.Questions[i]
		if err := after.of(q); err != nil && before.of(q) == nil {
			return rpc.Conflict("the standing question %s could no longer be asked: %v. Nothing was changed. Set the numbers in the same change, or first change or remove the question", q.Name, err)
		}
	}
	return nil
}
