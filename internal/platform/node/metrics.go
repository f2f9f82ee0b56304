package node

import (
	"bytes"
	"context"
	"math"
	"net/http"
	"sync/atomic"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/procfs"
)

// Reading lets a metric read the loop's state at no cost to the loop between scrapes. Each scrape visits the loop
// once, for all readings, and the result gives what read returned then. Call it before Run.
func (n *Node) Reading(read func() float64) func() float64 {
	var bits atomic.Uint64
	n.readings = append(n.readings, func() { bits.Store(math.Float64bits(read())) })
	return func() float64 { return math.Float64frombits(bits.Load()) }
}

// Gauge registers a Reading.
func (n *Node) Gauge(name, help string, labels prometheus.Labels, read func() float64) {
	n.Metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels}, n.Reading(read))
}

// Latency registers a histogram of seconds, fine enough for a budget of 15 ms.
func (n *Node) Latency(name, help string) prometheus.Histogram {
	return n.Metrics.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(25e-6, 1.5, 30)})
}

// OneIf makes a gauge's value of a condition.
func OneIf(holds func() bool) func() float64 {
	return func() float64 {
		if holds() {
			return 1
		}
		return 0
	}
}

func (n *Node) routeMetrics(registry *prometheus.Registry) {
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	n.Gauge("keelhaul_ready", "1 if the node has caught up.", nil, OneIf(func() (ready bool) {
		if n.Status != nil {
			ready, _ = n.Status()
		}
		return ready
	}))
	n.Metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "keelhaul_disk_free_bytes", Help: "The space left where the node keeps its data."}, n.freeBytes)
	n.Metrics.NewCounterFunc(prometheus.CounterOpts{Name: "keelhaul_disk_written_bytes_total", Help: "What the process has given the disk to write."}, writtenBytes)
	scrapes := &snapshot[[]byte]{take: func() ([]byte, error) { return n.scrape(registry) }, pause: metricsEvery}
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

// scrape returns all metrics in Prometheus's text format.
func (n *Node) scrape(registry *prometheus.Registry) ([]byte, error) {
	if err := n.Call(context.Background(), n.takeReadings); err != nil {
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

func writtenBytes() float64 {
	self, _ := procfs.Self()
	io, err := self.IO()
	if err != nil {
		return math.NaN()
	}
	return float64(io.WriteBytes)
}

func (n *Node) freeBytes() float64 {
	var disk syscall.Statfs_t
	if syscall.Statfs(n.DataDir, &disk) != nil {
		return math.NaN()
	}
	return float64(disk.Bavail) * float64(disk.Bsize)
}
