package chaos

import (
	"fmt"
	"regexp"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/inventory"
)

// question draws any kind of query. Its accuracy can always be met if every sensor can be reached.
func (d dice) question(v *inventory.Inventory) api.Request {
	sample := d.IntN(v.Len())
	sensor := &v.List()[sample]
	selector := sensor.Quantity + oneOf(d, "", "",
		fmt.Sprintf(`{zone="%s"}`, v.Label(int32(sample), "zone")), fmt.Sprintf(`{zone=~"%s|1"}`, v.Label(int32(sample), "zone")))
	comparison := func(limit float64) string { return fmt.Sprint(" ", oneOf(d, ">", ">=", "<", "<="), " ", limit) }
	level := sensor.Limits.Lo + float64(d.IntN(int(sensor.Limits.Width())))
	aggregate := oneOf(d, "count", "sum", "avg", "min", "max")
	request := api.Request{Accuracy: api.Within(oneOf(d, 0.01, 1, 5, 20, 60))}
	if aggregate == "count" {
		test := comparison(level)
		if sample%2 == 0 && test[1] == '>' {
			test += fmt.Sprint(" or < ", level-20)
		}
		selector += test
		request.Accuracy, level = api.Within(float64(d.IntN(3))), float64(d.IntN(4))
	}
	request.Query = aggregate + "(" + selector + ")"
	if aggregate == "sum" && sample%2 == 0 {
		request.Query += " - 0.3 * sum(" + v.List()[v.Len()-1].Quantity + ")"
	}
	request.Query += oneOf(d, "", "", "", []string{" by (zone)", " by (station, zone)"}[sample%3/2])
	request.List = aggregate != "sum" && aggregate != "avg" && d.IntN(8) == 0
	if d.IntN(5) == 0 {
		// No sum of whole numbers, rounded outward, can straddle this limit.
		request.Query, request.Accuracy = request.Query+comparison(level+0.0137), api.Accuracy{}
	}
	if request = ranked(request, aggregate, sample+int(level-sensor.Limits.Lo)); numbered(v) {
		return d.withNumbers(request)
	}
	return request
}

// ranked turns half of the mins, maxes and averages into questions that rank. It draws nothing, so a seed keeps its site and its faults.
func ranked(request api.Request, aggregate string, pick int) api.Request {
	name, lists := map[string]string{"min": "bottomk", "max": "topk"}[aggregate]
	switch rest := request.Query[len(aggregate)+1:]; {
	case pick%2 == 0 || !lists && aggregate != "avg":
	case lists && request.Accuracy.Given:
		request.Query = fmt.Sprintf("%s(%d, %s", name, []int{3, 1, 2, 5, 1000}[pick/2%5], rest)
	default:
		request.Query, request.List = fmt.Sprintf("quantile(%v, %s", []float64{0.5, 0.9, 0.25, 0.33, 0, 0.75, 1}[pick/2%7], rest), false
	}
	return request
}

var anyUnscaledPick = regexp.MustCompile(`^(?:avg|min|max|topk|bottomk|quantile)\((?:[\d.]+, )?([^*/)]*\))`)

// asSpread draws nothing either.
func asSpread(request api.Request) api.Request {
	if anyUnscaledPick.MatchString(request.Query) {
		request.Query, request.List, request.Show = anyUnscaledPick.ReplaceAllString(request.Query, "spread($1"), false, nil
	}
	return request
}

// harden gives a question a deadline and options that may well force a refusal.
func (d dice) harden(request api.Request) api.Request {
	request.DeadlineMs = oneOf(d, 20, 50, 200, 200, 500, 1000, 3000)
	request.Explain = d.IntN(2) == 0
	if d.IntN(20) == 0 {
		request.SampledAfter = "now"
	}
	if request.Accuracy.Given {
		request.Accuracy = oneOf(d, request.Accuracy, request.Accuracy, request.Accuracy, api.Within(0), api.WithinPercent(10))
	}
	return request
}
