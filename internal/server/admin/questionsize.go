package admin

import (
	"context"
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/server/standing"
)

const mebibyte = 1 << 20

func listBytes(question *query.Question, request *api.Request) int {
	size := question.ReplySize(request)
	if size.Listed == 0 {
		return 0
	}
	return standing.BytesPerListed*size.Listed + size.Text
}

// CheckStandingLists is for each round too, since a question may come from a backup, or have grown with the inventory.
func CheckStandingLists(question *query.Question, request *api.Request) error {
	if bytes := listBytes(question, request); bytes > standing.MaxListBytes {
		return rpc.Mistake("bad_question", "the lists of a standing question may take %d MiB, and these could take %.1f; list fewer sensors, or show fewer labels",
			standing.MaxListBytes/mebibyte, float64(bytes)/mebibyte)
	}
	return nil
}

// total is a limit on something that all the standing questions add up to.
type total struct {
	what string
	most float64
	of   func(*query.Question, *api.Standing) float64
}

func (t total) eachSecond(most float64) total {
	return total{t.what + " each second", most, func(question *query.Question, q *api.Standing) float64 {
		return t.of(question, q) * 1000 / float64(q.EveryMs)
	}}
}

// totalsFor bounds what every server keeps and is sent, and how long each of these operators can make a change of the inventory take.
func totalsFor(catalog *query.Catalog, owners []string) []total {
	groups := total{"groups in all", standing.MaxGroupsInAll, func(question *query.Question, q *api.Standing) float64 {
		if q.Each {
			return float64(min(question.Sets[0].Size(), standing.MaxGroups))
		}
		if !question.Grouped {
			return 0
		}
		return float64(len(question.Sets))
	}}
	lists := total{"MiB of lists in all", standing.MaxListBytesInAll / mebibyte, func(question *query.Question, q *api.Standing) float64 {
		return float64(listBytes(question, &q.Request)) / mebibyte
	}}
	totals := []total{groups, groups.eachSecond(groups.most), lists, lists.eachSecond(lists.most / 2)}
	for _, owner := range owners {
		totals = append(totals, total{"ms of searching for one operator's sensors", float64(2 * catalog.StoredWork().Milliseconds()), func(question *query.Question, q *api.Standing) float64 {
			if owner == "" || q.Owner != owner {
				return 0
			}
			return float64(question.Size.Work) / float64(time.Millisecond)
		}})
	}
	return totals
}

// checkTotals passes questions that add nothing to a total, even if that is over its limit already.
func (a *Admin) checkTotals(_ context.Context, s *step) error {
	put := s.change.PutQuestions
	if len(put) == 0 || s.rebuilds() {
		return nil
	}
	var replaced []api.Standing
	for _, q := range put {
		if had, found := s.before.Question(q.Name); found {
			replaced = append(replaced, *had)
		}
	}
	catalog, owners := a.host.Catalog().For(s.after.Site), namesOf(put, func(q api.Standing) string { return q.Owner })
	slices.Sort(owners)
	for _, t := range totalsFor(catalog, slices.Compact(owners)) {
		if t.over(catalog, put) <= t.over(catalog, replaced) {
			continue
		}
		if sum := t.over(catalog, s.after.Questions); sum > t.most {
			return rpc.Mistake("bad_question", "the standing questions may have %.0f %s; with this change they would have %.7g", t.most, t.what, sum)
		}
	}
	return nil
}

func (t total) over(catalog *query.Catalog, questions []api.Standing) (sum float64) {
	for i, q := range questions {
		if question, err := catalog.Within(q.Query, q.SkipOutOfService, new(catalog.StoredWork())); err == nil {
			sum += t.of(question, &questions[i])
		}
	}
	return sum
}
