package node

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// fullFor is how long after an eviction /status calls a resource full.
const fullFor = time.Minute

// clientResources has what a gateway's clients share, by the names that metrics and /status use.
type clientResources map[string]func() ratelimit.Usage

func resourcesOf(guard *ratelimit.PortGuard) clientResources {
	return clientResources{"connections": guard.Connections, "memory": guard.Memory, "relays": guard.Relays}
}

func (n *Node) registerResourceMetrics() {
	for name, usage := range n.resources {
		labels := prometheus.Labels{"resource": name}
		n.Metrics.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "keelhaul_gateway_resource_used", ConstLabels: labels,
			Help: "What clients hold: connections, bytes of memory_mib, or calls that are relayed to other nodes.",
		}, func() float64 { return float64(usage().Used) })
		n.Metrics.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "keelhaul_gateway_resource_capacity", ConstLabels: labels,
			Help: "The most of a resource that clients may hold.",
		}, func() float64 { return float64(usage().Capacity) })
		n.Metrics.NewCounterFunc(prometheus.CounterOpts{
			Name: "keelhaul_gateway_evictions_total", ConstLabels: labels,
			Help: "Connections that were closed, and calls that were refused, because a resource was full.",
		}, func() float64 { return float64(usage().Evictions) })
	}
}

// describe adds the resources to the fields of /status.
func (r clientResources) describe(fields map[string]any) {
	if r == nil {
		return
	}
	full := []string{}
	for name, usage := range r {
		if time.Since(usage().LastEviction) < fullFor {
			full = append(full, name)
		}
	}
	slices.Sort(full)
	connections := r["connections"]()
	fields["connections"], fields["connectionLimit"], fields["full"] = connections.Used, connections.Capacity, full
}
