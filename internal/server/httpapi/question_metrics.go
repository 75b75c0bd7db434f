package httpapi

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/server/standing"
)

// questionGauge has the label group only for a group that has a name.
type questionGauge struct{ whole, grouped *prometheus.Desc }

func newQuestionGauge(name, help string) questionGauge {
	name = "bracket_question_" + name
	return questionGauge{prometheus.NewDesc(name, help, []string{"question"}, nil), prometheus.NewDesc(name, help, []string{"question", "group"}, nil)}
}

var (
	lowGauge      = newQuestionGauge("low", "The low end of the latest reply, or -Inf if there is no recent one.")
	highGauge     = newQuestionGauge("high", "The high end of the latest reply, or +Inf if there is no recent one.")
	answeredGauge = newQuestionGauge("answered", "1 if the latest reply is a recent answer, and 0 for cannot tell.")
	yesGauge      = newQuestionGauge("yes", "A decision's latest verdict: 1 for yes, 0 for no, and NaN for cannot tell.")
	holdsGauge    = newQuestionGauge("holds", "1 once a decision has been yes for for_ms, NaN for cannot tell, and otherwise 0.")
)

// questionCollector shows the results that the scheduler has. It asks nothing.
type questionCollector struct{ h *Handler }

func (questionCollector) Describe(chan<- *prometheus.Desc) {}

func (c questionCollector) Collect(out chan<- prometheus.Metric) {
	for _, s := range c.h.scheduler().Statuses(clock.Now()) {
		decision := !s.Accuracy.Given // Every other question needs one.
		var groups []api.Group
		if s.Reply != nil {
			groups = standing.Groups(s.Reply)
		}
		for i, part := range s.Parts {
			emit := func(gauge questionGauge, value float64) {
				if part.Group != "" {
					out <- prometheus.MustNewConstMetric(gauge.grouped, prometheus.GaugeValue, value, s.Name, part.Group)
				} else {
					out <- prometheus.MustNewConstMetric(gauge.whole, prometheus.GaugeValue, value, s.Name)
				}
			}
			low, high := math.Inf(-1), math.Inf(1)
			if groups != nil && !s.Reply.Unbounded() {
				low, high = groups[i].Low, groups[i].High
			}
			emit(lowGauge, low)
			emit(highGauge, high)
			emit(answeredGauge, oneIf(part.State != api.StateUnknown))
			if decision {
				yes, holds := math.NaN(), math.NaN()
				if part.State != api.StateUnknown {
					yes, holds = oneIf(part.State != api.StateNo), oneIf(part.State == api.StateHolds)
				}
				emit(yesGauge, yes)
				emit(holdsGauge, holds)
			}
		}
	}
}
