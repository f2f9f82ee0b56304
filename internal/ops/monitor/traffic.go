package monitor

import (
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

// maxPollGap is the longest time between two polls over which traffic is still computed.
const maxPollGap = 10 * time.Second

// Traffic is the traffic of all gateways together, between two polls.
type Traffic struct {
	ReceiptsPerSecond float64 `json:"receiptsPerSecond"`
	// RefusedPerSecond has the rate of refusals for each reason.
	RefusedPerSecond map[string]float64 `json:"refusedPerSecond"`
	// P50Ms and P99Ms are quantiles of the time from a request's decoding to the leader's answer. They are nil if no
	// request was answered.
	P50Ms *float64 `json:"p50Ms"`
	P99Ms *float64 `json:"p99Ms"`
}

// gatewayCounters holds one gateway's totals since the gateway started.
type gatewayCounters struct {
	// startTime changes when the gateway restarts.
	startTime float64
	// outcomes counts requests by their outcome, which is "receipt" or the reason for a refusal.
	outcomes map[string]float64
	latency  histogram
}

// A histogram maps a number of seconds to how many answers took at most that long.
type histogram map[float64]float64

// readCounters decodes a gateway's /metrics.
func readCounters(metrics io.Reader) (*gatewayCounters, error) {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(metrics)
	c := &gatewayCounters{outcomes: map[string]float64{}, latency: histogram{}}
	for _, m := range families["process_start_time_seconds"].GetMetric() {
		c.startTime = m.GetGauge().GetValue()
	}
	for _, m := range families["keelhaul_gateway_requests_total"].GetMetric() {
		for _, outcome := range m.GetLabel() {
			c.outcomes[outcome.GetValue()] = m.GetCounter().GetValue()
		}
	}
	for _, m := range families["keelhaul_gateway_forward_seconds"].GetMetric() {
		for _, bucket := range m.GetHistogram().GetBucket() {
			c.latency[bucket.GetUpperBound()] = float64(bucket.GetCumulativeCount())
		}
	}
	return c, err
}

// trafficBetween returns the traffic between two polls. It skips a gateway that missed either poll, or that restarted
// between them.
func trafficBetween(before, after map[string]*gatewayCounters, elapsed time.Duration) *Traffic {
	t := &Traffic{RefusedPerSecond: map[string]float64{}}
	latency := histogram{}
	for gateway, current := range after {
		previous := before[gateway]
		if previous == nil || previous.startTime != current.startTime {
			continue
		}
		for outcome, count := range current.outcomes {
			rate := (count - previous.outcomes[outcome]) / elapsed.Seconds()
			if outcome == "receipt" {
				t.ReceiptsPerSecond += rate
			} else if rate > 0 {
				t.RefusedPerSecond[outcome] += rate
			}
		}
		for bound, count := range current.latency {
			latency[bound] += count - previous.latency[bound]
		}
	}
	t.P50Ms = latency.quantileMs(0.5)
	t.P99Ms = latency.quantileMs(0.99)
	return t
}

// quantileMs returns a quantile in milliseconds, or nil if the histogram is empty. It interpolates within a bucket, as
// Prometheus does, and returns at most the last finite bound.
func (h histogram) quantileMs(q float64) *float64 {
	rank := q * h[math.Inf(1)]
	if rank <= 0 {
		return nil
	}
	var lower float64
	for _, upper := range slices.Sorted(maps.Keys(h)) {
		if math.IsInf(upper, 1) {
			break
		}
		if h[upper] >= rank {
			return new(1000 * (lower + (upper-lower)*(rank-h[lower])/(h[upper]-h[lower])))
		}
		lower = upper
	}
	return new(1000 * lower)
}
