package chaos

import (
	"fmt"
	"regexp"
	"strings"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/inventory"
)

// NumberSeeds may be added to any other. Each sensor then has numbers of its own, and most questions use them.
const NumberSeeds = 125_000_000

func hasNumbers(seed uint64) bool { return seed%(2*NumberSeeds) >= NumberSeeds }

// addNumbers works them out from each sensor's cost and zone, so that an edit of either changes them too.
// Whole readings often land exactly on a multiple of one.
func addNumbers(sensors []inventory.Sensor, labels map[string][]string) {
	for i, s := range sensors {
		zone := int(labels["zone"][i][0] - '0')
		add := func(name string, choice int, cells ...string) {
			labels[inventory.NumberMark+name] = append(labels[inventory.NumberMark+name], cells[choice%len(cells)])
		}
		add("rating", int(s.Cost), "10", "30", "50", "0.7", "33.333333333333336")
		add("share", int(s.Cost)+zone, "0.1", "0.3", "1", "0", "-0.6", "2.5", "0.3333333333333333")
		add("capacity", zone, "1.0137", "50.0137", "120.0137")
	}
}

func (s *Site) giveNumbers() (err error) {
	labels := map[string][]string{}
	for i := range int32(s.Inventory.Len()) {
		labels["zone"] = append(labels["zone"], s.Inventory.Label(i, "zone"))
	}
	addNumbers(s.Inventory.List(), labels)
	s.Inventory, err = inventory.New(s.Inventory.List(), labels)
	return err
}

func numbered(v *inventory.Inventory) bool { return v.Column(inventory.NumberMark+"rating") != nil }

var (
	anySelector = regexp.MustCompile(`(load|flow)(\{.*?\})?`)
	anyLimit    = regexp.MustCompile(`[<>]=? [-\d.e]+`)
)

// withNumbers rewrites a question so that it most likely uses some of the sensors' numbers.
func (d dice) withNumbers(request api.Request) api.Request {
	end := strings.LastIndex(request.Query, ")") + 1
	aggregate, decision := request.Query[:end], request.Query[end:]
	aggregate = anyLimit.ReplaceAllStringFunc(aggregate, func(test string) string {
		operator, limit, _ := strings.Cut(test, " ")
		if !strings.Contains(aggregate, " or ") {
			limit = oneOf(d, limit, "1.2")
		}
		return operator + " " + oneOf(d, limit, limit, "rating", "-rating", "1.2 * rating", "0.3 * rating", "30 * share")
	})
	aggregate = anySelector.ReplaceAllStringFunc(aggregate, func(selector string) string {
		return selector + oneOf(d, "", " / rating", " * share")
	})
	if operator, limit, decides := strings.Cut(strings.TrimSpace(decision), " "); decides {
		if !strings.HasPrefix(aggregate, "quantile") { // One that lies between two scaled values is refused if it is just on its limit.
			limit = oneOf(d, limit, "1.2", "3", "0")
		}
		if strings.HasSuffix(aggregate, "zone)") {
			limit = oneOf(d, limit, "capacity", "0.9 * capacity")
		}
		decision = fmt.Sprint(" ", operator, " ", limit)
	}
	if request.Query = aggregate + decision; request.List {
		request.Show = []string{"zone", "rating"}
	}
	return request
}
