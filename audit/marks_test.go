package main

import "testing"

// Sensor b is surely out of service from 3,100 to 5,000 ms, and may be from 3,000 to 5,100 ms.
func TestMarksAreHonoured(t *testing.T) {
	const (
		skipping = `{"query":"sum(load)","accuracy":5,"deadline_ms":200,"skip_out_of_service":true}`
		narrow   = `"low":34,"high":36`
		withoutB = `"sensors":1,"skipped":["b"],"low":19,"high":21`
	)
	for _, test := range []struct {
		name          string
		want          offence
		sent          float64
		asked, fields string
	}{
		{"at its limits", "", 4000, sumOfLoad, `"status":"refusal","reason":"unreachable","blockers":["b"],"low":20,"high":120`},
		{"still trusted", dropped, 4000, sumOfLoad, narrow},
		{"trusted while the mark is being set", "", 3050, sumOfLoad, narrow},
		{"skipped unasked", dropped, 4000, sumOfLoad, withoutB},
		{"skipped", "", 4000, skipping, withoutB},
		{"skipped, but still in the sum", wrong, 4000, skipping, `"sensors":1,"skipped":["b"],` + narrow},
		{"skipped after its return", dropped, 5200, skipping, withoutB},
		{"another is skipped", dropped, 5200, skipping, `"sensors":1,"skipped":["a"],"low":14,"high":16`},
		{"not skipped", malformed, 4000, skipping, `"status":"refusal","reason":"too_slow","low":20,"high":120`},
	} {
		t.Run(test.name, func(t *testing.T) {
			a := soundAudit(t)
			must(t, a.add(0, &exchange{Mark: &mark{Sensor: "b", Out: [2]float64{3000, 3100}, In: [2]float64{5000, 5100}}}))
			must(t, a.add(0, exchangeOf(t, 3500, 3510, skipping, withoutB)))
			must(t, a.add(0, exchangeOf(t, test.sent, test.sent+10, test.asked, test.fields)))
			expectOffence(t, a, test.want)
		})
	}
}
