package gateway

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/keelhaul/keelhaul/internal/refusal"
)

type metrics struct {
	outcomes               [refusal.Count]prometheus.Counter // None counts receipts
	decode, forward, reply prometheus.Observer
	backlog                prometheus.Gauge
}

func newMetrics(factory promauto.Factory) *metrics {
	stages := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "keelhaul_gateway_stage_seconds", Buckets: prometheus.ExponentialBuckets(31.25e-6, 2, 19),
		Help: "Time in each stage: decode (checks and recovery), forward (until the leader's answer), reply (until written).",
	}, []string{"stage"})
	outcomes := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "keelhaul_gateway_requests_total", Help: "Requests for a promise, by outcome: receipt, or the error's reason.",
	}, []string{"outcome"})
	m := &metrics{
		decode: stages.WithLabelValues("decode"), forward: stages.WithLabelValues("forward"), reply: stages.WithLabelValues("reply"),
		backlog: factory.NewGauge(prometheus.GaugeOpts{Name: "keelhaul_gateway_backlog", Help: "Requests that wait for the leader."}),
	}
	m.outcomes[refusal.None] = outcomes.WithLabelValues("receipt")
	for reason := refusal.None + 1; reason < refusal.Count; reason++ {
		m.outcomes[reason] = outcomes.WithLabelValues(reason.String())
	}
	return m
}

// count counts a request that ended with err, which is nil or a refusal.
func (m *metrics) count(err error) {
	reason, _ := errors.AsType[refusal.Reason](err)
	m.outcomes[reason].Inc()
}
