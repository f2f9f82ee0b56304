package node

import (
	"bytes"
	"errors"
	"math"
	"net/http"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/common/expfmt"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/version"
)

// Reading lets a metric read the actor's state, at no cost to the event loop between scrapes. Each scrape calls all
// read functions in one event. The returned function gives the value that read returned at the latest scrape. Call
// Reading before Run.
func (n *Node) Reading(read func() float64) func() float64 {
	var bits atomic.Uint64
	n.AtScrape(func() { bits.Store(math.Float64bits(read())) })
	return func() float64 { return math.Float64frombits(bits.Load()) }
}

// AtScrape has update run on the event loop at each scrape. Call it before Run.
func (n *Node) AtScrape(update func()) { n.readings = append(n.readings, update) }

// Gauge registers a gauge whose value read computes on the event loop, at each scrape. Call it before Run.
func (n *Node) Gauge(name, help string, labels prometheus.Labels, read func() float64) {
	n.Metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels}, n.Reading(read))
}

// Latency returns the histogram of seconds with that name, which it registers if it is new. The buckets are fine enough
// for a latency budget of 15 ms.
func (n *Node) Latency(name, help string) prometheus.Histogram {
	if known, isKnown := n.latencies.Load(name); isKnown {
		return known.(prometheus.Histogram)
	}
	histogram := n.Metrics.NewHistogram(prometheus.HistogramOpts{
		Name:    name,
		Help:    help,
		Buckets: prometheus.ExponentialBuckets(25e-6, 1.5, 30),
	})
	n.latencies.Store(name, histogram)
	return histogram
}

// OneIf turns a condition into a gauge's value: 1 while the condition holds, and 0 otherwise.
func OneIf(holds func() bool) func() float64 {
	return func() float64 {
		if holds() {
			return 1
		}
		return 0
	}
}

// routeMetrics registers the metrics that all roles share, and serves /metrics.
func (n *Node) routeMetrics(registry *prometheus.Registry) {
	registry.MustRegister(collectors.NewGoCollector())
	n.Metrics.NewGauge(prometheus.GaugeOpts{
		Name: "keelhaul_build_info", Help: "1, with the version that the node runs as a label.",
		ConstLabels: prometheus.Labels{"version": version.Current.Version, "commit": version.Current.Commit},
	}).Set(1)
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	roleIsReady := n.Reading(OneIf(func() (ready bool) {
		if n.Status != nil {
			ready, _ = n.Status()
		}
		return ready
	}))
	n.Metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "keelhaul_ready", Help: "1 if the node has caught up."},
		OneIf(func() bool { return roleIsReady() == 1 && n.stuckCalls.Load() == 0 && !disk.FoundDamage() }))
	n.Metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "keelhaul_disk_free_bytes",
		Help: "The space left where the node keeps its data.",
	}, n.freeBytes)
	n.Metrics.NewCounterFunc(prometheus.CounterOpts{
		Name: "keelhaul_disk_written_bytes_total",
		Help: "What the process has given the disk to write.",
	}, func() float64 { return float64(disk.WrittenBytes()) })
	if n.identity != nil {
		n.Metrics.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "keelhaul_certificate_expiry_timestamp_seconds",
			Help: "When this node's certificate expires, or its generated one for HTTPS if that is sooner.",
		}, func() float64 { return float64(n.certificatesExpire().Unix()) })
	}
	n.registerWorkMetrics()
	scrapes := &snapshot[[]byte]{take: func() ([]byte, error) { return n.scrape(registry) }, pause: metricsInterval}
	n.Mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, r *http.Request) {
		text, err := scrapes.get(r.Context())
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("Content-Type", string(expfmt.NewFormat(expfmt.TypeTextPlain)))
		w.Write(text)
	})
}

// registerWorkMetrics registers the counters of the work that only one core can do at a time.
func (n *Node) registerWorkMetrics() {
	counter := func(name, help string, read func() float64) {
		n.Metrics.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, read)
	}
	counter("keelhaul_loop_busy_seconds_total", "How long the event loop has worked.",
		n.Reading(func() float64 { return n.busy.Seconds() }))
	if n.Role == config.Oracle {
		return
	}
	counter("keelhaul_link_busy_seconds_total", "How long the busiest link to a peer has encoded and written messages.",
		func() float64 { return n.Transport.BusiestLink().Seconds() })
	counter("keelhaul_peer_sent_bytes_total", "The size of the messages sent to other nodes.",
		func() float64 { return float64(n.Transport.SentBytes()) })
	for _, role := range []config.Role{config.Gateway, config.Sequencer, config.ChainRole, config.Settlement} {
		n.Metrics.NewCounterFunc(prometheus.CounterOpts{
			Name: "keelhaul_peer_sent_bytes_by_role_total", Help: "The size of the messages sent to the nodes of one role.",
			ConstLabels: prometheus.Labels{"to": string(role)},
		}, func() float64 { return float64(n.Transport.SentBytesTo(role)) })
	}
}

// scrape returns all metrics in Prometheus's text format. If the event loop is stuck, the readings are the last
// that it took.
func (n *Node) scrape(registry *prometheus.Registry) ([]byte, error) {
	if err := n.callUnlessStuck(n.takeReadings); err != nil && !errors.Is(err, errStuck) {
		return nil, err
	}
	families, err := registry.Gather()
	if err != nil {
		return nil, err
	}
	var text bytes.Buffer
	for _, family := range families {
		if _, err := expfmt.MetricFamilyToText(&text, family); err != nil {
			return nil, err
		}
	}
	return text.Bytes(), nil
}

func (n *Node) takeReadings() {
	for _, take := range n.readings {
		take()
	}
}

// freeBytes returns the space left on the data directory's file system, or NaN if that is unknown.
func (n *Node) freeBytes() float64 {
	free, _, err := disk.Space(n.DataDir)
	if err != nil {
		return math.NaN()
	}
	return float64(free)
}
