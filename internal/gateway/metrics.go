package gateway

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/node"
)

// metrics holds the gateway's Prometheus metrics. Their help texts say what each one measures.
type metrics struct {
	// outcomes has one counter for each reason of refusal. The counter at refusal.None counts receipts.
	outcomes               [refusal.Count]prometheus.Counter
	decode, forward, reply prometheus.Observer
	backlog                prometheus.Gauge
}

func newMetrics(n *node.Node) *metrics {
	outcomes := n.Metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "keelhaul_gateway_requests_total",
		Help: "Requests for a promise, by outcome: receipt, or the error's reason.",
	}, []string{"outcome"})
	m := &metrics{
		decode: n.Latency("keelhaul_gateway_decode_seconds",
			"Time from a request's arrival until its senders are recovered, including the wait in the recovery queue."),
		forward: n.Latency("keelhaul_gateway_forward_seconds",
			"Time from a request's decoding until the leader's answer."),
		reply: n.Latency("keelhaul_gateway_reply_seconds",
			"Time from an answer's being ready until it is written to the client."),
		backlog: n.Metrics.NewGauge(prometheus.GaugeOpts{
			Name: "keelhaul_gateway_backlog",
			Help: "Requests that wait for the leader.",
		}),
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
