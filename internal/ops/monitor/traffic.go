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

// memory is how long a look is worth comparing with.
const memory = 10 * time.Second

// Traffic is that of all gateways together, between two looks. Latency runs from a request's decoding to the
// leader's answer, and is nil if there was none.
type Traffic struct {
	ReceiptsPerSecond float64            `json:"receiptsPerSecond"`
	RefusedPerSecond  map[string]float64 `json:"refusedPerSecond"` // by reason
	P50Ms             *float64           `json:"p50Ms"`
	P99Ms             *float64           `json:"p99Ms"`
}

// counts are one gateway's totals since it started.
type counts struct {
	started  float64
	outcomes map[string]float64
	within   histogram
}

// A histogram gives, for a number of seconds, how many answers took at most that long.
type histogram map[float64]float64

func readCounts(metrics io.Reader) (*counts, error) {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(metrics)
	c := &counts{outcomes: map[string]float64{}, within: histogram{}}
	for _, m := range families["process_start_time_seconds"].GetMetric() {
		c.started = m.GetGauge().GetValue()
	}
	for _, m := range families["keelhaul_gateway_requests_total"].GetMetric() {
		for _, outcome := range m.GetLabel() {
			c.outcomes[outcome.GetValue()] = m.GetCounter().GetValue()
		}
	}
	for _, m := range families["keelhaul_gateway_forward_seconds"].GetMetric() {
		for _, bucket := range m.GetHistogram().GetBucket() {
			c.within[bucket.GetUpperBound()] = float64(bucket.GetCumulativeCount())
		}
	}
	return c, err
}

// trafficBetween passes over a gateway that missed either look, or restarted between them.
func trafficBetween(before, after map[string]*counts, elapsed time.Duration) *Traffic {
	t, within := &Traffic{RefusedPerSecond: map[string]float64{}}, histogram{}
	for gateway, a := range after {
		b := before[gateway]
		if b == nil || b.started != a.started {
			continue
		}
		for outcome, count := range a.outcomes {
			if rate := (count - b.outcomes[outcome]) / elapsed.Seconds(); outcome == "receipt" {
				t.ReceiptsPerSecond += rate
			} else if rate > 0 {
				t.RefusedPerSecond[outcome] += rate
			}
		}
		for bound, count := range a.within {
			within[bound] += count - b.within[bound]
		}
	}
	t.P50Ms, t.P99Ms = within.quantileMs(0.5), within.quantileMs(0.99)
	return t
}

// quantileMs interpolates within a bucket, as Prometheus does, and stops at the last bound that is finite.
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
