package httpapi

import (
	"bufio"
	"context"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/common/expfmt"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/registry"
)

type metrics struct {
	all       prometheus.Gatherer
	answers   prometheus.Counter
	refusals  *prometheus.CounterVec
	denied    *prometheus.CounterVec
	late      prometheus.Counter
	alarms    prometheus.Counter
	durations prometheus.Histogram
}

func newMetrics(h *Handler) *metrics {
	all := prometheus.NewRegistry()
	all.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), stateCollector{h})
	with := promauto.With(all)
	m := &metrics{
		all: all,
		answers: with.NewCounter(prometheus.CounterOpts{
			Name: "bracket_answers_total", Help: "Queries that this server answered.",
		}),
		refusals: with.NewCounterVec(prometheus.CounterOpts{
			Name: "bracket_refusals_total", Help: "Queries that this server refused.",
		}, []string{"reason"}),
		denied: with.NewCounterVec(prometheus.CounterOpts{
			Name: "bracket_denied_total", Help: "Requests that this server denied for their token or their origin. The log says whose.",
		}, []string{"reason"}),
		late: with.NewCounter(prometheus.CounterOpts{
			Name: "bracket_late_replies_total", Help: "Replies that left this server after their deadline.",
		}),
		alarms: with.NewCounter(prometheus.CounterOpts{
			Name: "bracket_sensor_alarms_total", Help: "Alarms about sensors, such as a broken max_rate. The log names each.",
		}),
		durations: with.NewHistogram(prometheus.HistogramOpts{
			Name: "bracket_reply_seconds", Help: "Time from a query's arrival until its reply left.",
			Buckets: []float64{.001, .005, .01, .02, .05, .1, .15, .2, .5, 1, 2, 10},
		}),
	}
	with.NewCounterFunc(prometheus.CounterOpts{
		Name: "bracket_shed_total", Help: "Queries that this server refused because their caller was over its share.",
	}, func() float64 { return float64(h.Queries.desk.Shed()) })
	// A series that starts at zero lets rate() see its first refusal.
	for _, reason := range []api.Reason{api.Unreachable, api.TooSlow, api.NoQuorum, api.Overloaded} {
		m.refusals.WithLabelValues(string(reason))
	}
	for _, reason := range denialReasons {
		m.denied.WithLabelValues(reason)
	}
	return m
}

// scrape shows the results that the scheduler has. It asks no question.
func (h *Handler) scrape(w http.ResponseWriter, r *http.Request, _ *registry.Token) error {
	keptUp := h.keptUp(r.Context()) == nil
	families, err := h.metrics.all.Gather()
	if err != nil {
		return err
	}
	page := bufio.NewWriter(startDownload(w, string(expfmt.NewFormat(expfmt.TypeTextPlain))))
	saidReady := false
	for _, family := range families {
		saidReady = saidReady || family.GetName() == "bracket_ready" && family.GetMetric()[0].GetGauge().GetValue() == 1
		_, _ = expfmt.MetricFamilyToText(page, family) // A failed write fails all that follow.
	}
	// The alerts take a question that a ready server lacks for removed, and end its alarm.
	if (saidReady || !h.doubtsTokens()) && h.scrapeQuestions(page, keptUp) != nil || page.Flush() != nil {
		panic(http.ErrAbortHandler) // A cut-off page must not look whole.
	}
	return nil
}

func (m *metrics) replied(reply *api.Reply, took time.Duration, late bool) {
	m.durations.Observe(took.Seconds())
	if reply.Status == api.Answer {
		m.answers.Inc()
	} else {
		m.refusals.WithLabelValues(string(reply.Reason)).Inc()
	}
	if late {
		m.late.Inc()
	}
}

// CountAlarm counts an alarm about a sensor.
func (h *Handler) CountAlarm() { h.metrics.alarms.Inc() }

// stateCollector reads the server's state at each scrape.
type stateCollector struct{ h *Handler }

// Describe is empty, because the series depend on the server's state.
func (stateCollector) Describe(chan<- *prometheus.Desc) {}

func (c stateCollector) Collect(out chan<- prometheus.Metric) {
	emit := func(kind prometheus.ValueType) func(name, help string, value float64) {
		return func(name, help string, value float64) {
			out <- prometheus.MustNewConstMetric(prometheus.NewDesc("bracket_"+name, help, nil, nil), kind, value)
		}
	}
	gauge, counter := emit(prometheus.GaugeValue), emit(prometheus.CounterValue)

	ctx, cancel := context.WithTimeout(context.Background(), admin.ReadTimeout)
	defer cancel()
	field, _ := c.h.Engine.Field(ctx) // A stuck engine shows as strain, with no field series.
	status := c.h.ownStatus(c.h.Engine.Leader())
	counter("unrecorded_replies_total", "Replies that are not in the record, because the disk was full or too slow.", float64(c.h.Record.Lost()))
	gauge("ready", "1 if this server is caught up and takes queries.", oneIf(c.h.unready() == nil))
	gauge("leading", "1 if this server leads the registry.", oneIf(status.Leader == c.h.Self))
	gauge("epoch", "Rises with each new leader of the registry.", float64(status.Epoch))
	gauge("leader_timeout_seconds", "The silence after which the registry's leader is given up.", cluster.ElectionTimeout.Seconds())
	gauge("inventory_version", "Rises with each change of the inventory.", float64(status.InventoryVersion))
	gauge("sensors", "Sensors in the inventory.", float64(status.Sensors))
	gauge("sensors_out_of_service", "Sensors marked out of service.", float64(status.OutOfService))
	gauge("admitted_weight", "Weight of the queries and watches in hand.", float64(c.h.Resolver.Limiter.Held()))
	gauge("scheduling_lag_seconds", "How long a goroutine waits for a core, while queries are in hand.", c.h.Queries.lag.estimate().Seconds())
	gauge("engine_strain_seconds", "How long the engine keeps its inputs waiting.", c.h.Engine.Strain().Seconds())
	step, stepCPU := c.h.Engine.LongestStep()
	gauge("engine_longest_step_seconds", "The longest step of the engine in the last 15 to 30 s.", step.Seconds())
	gauge("engine_longest_step_cpu_seconds", "The most CPU time that one step took in that time.", stepCPU.Seconds())
	if status.Leader == c.h.Self {
		var missing, lag float64
		for _, member := range status.Servers {
			missing += oneIf(!member.Reachable)
			lag = max(lag, float64(member.Lag))
		}
		gauge("servers_unreachable", "Servers that the leader does not hear.", missing)
		gauge("server_lag_entries", "Log entries that the furthest server is behind.", lag)
	}
	collectHealing(status.Healing, c.h.Registry.State(), gauge, counter)
	if field == nil {
		return
	}
	var lost, short float64
	for _, p := range field.Partitions {
		lost += oneIf(len(p.Ready) == 0)
		short += oneIf(!p.Whole())
	}
	gauge("partitions", "Partitions that the sensors are divided into.", float64(max(1, len(field.Partitions))))
	gauge("partitions_degraded", "Partitions of which some replica is not ready.", short)
	gauge("partitions_lost", "Partitions of which no replica is ready. Their sensors stand at their limits.", lost)
	gauge("stations", "Stations in the inventory.", float64(field.Stations))
	gauge("stations_synced", "Stations that are being heard.", float64(field.StationsSynced))
	gauge("sensors_unreachable", "Sensors that have stopped signalling, or whose field process is lost.", float64(field.Unreachable))
	gauge("sensors_out_of_range", "Sensors whose latest reading is outside their limits.", float64(field.OutOfRange))
	gauge("sensors_broken_rate", "Sensors that have changed faster than their max_rate, which is no longer trusted.", float64(field.BrokenRates))
	gauge("pending_queries", "Queries that this server is working on.", float64(field.PendingQueries))
	gauge("streaming_cost_per_second", "What sending every sample would cost.", field.StreamingCostPerS)
	gauge("stream_bytes_per_second", "What a plain stream of 4 bytes a sample would carry.", field.StreamBytesPerS)
	counter("field_bytes_total", "Bytes of all field links, both ways, with TLS and without the headers of TCP and IP.", float64(field.Bytes))
	counter("probes_total", "Probes of the whole field.", float64(field.Probes))
	counter("pushes_total", "Pushes of the whole field.", float64(field.Pushes))
	counter("vouches_total", "Vouches of the whole field.", float64(field.Vouches))
	counter("sensor_cost_total", "Cost of the whole field's contacts.", field.SensorCost)
	counter("station_cost_total", "Cost of the whole field's other exchanges.", field.StationCost)
	counter("device_requests_total", "Requests that stations have sent to real devices.", float64(field.DeviceRequests))
	counter("device_bytes_total", "Bytes to and from real devices, without the headers of TCP and IP.", float64(field.DeviceBytes))
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
