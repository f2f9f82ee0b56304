package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/platform/batchcrypto/secp256k1"
)

// ConfigureRecovery chooses the backend with which the whole process recovers the senders of transactions from
// signatures, and exports how many signatures each backend has handled. Call it only in a process that runs this node
// and nothing else.
func (n *Node) ConfigureRecovery() {
	if n.Net.Tuning.UseLibsecp256k1 {
		secp256k1.UseLibraryOnly()
	}
	n.Metrics.NewCounterFunc(prometheus.CounterOpts{
		Name: "keelhaul_signatures_confirmed_total",
		Help: "Those signatures of the assembly whose keys another node had supplied, which costs less.",
	}, func() float64 { return float64(secp256k1.Confirmed()) })
	counts := map[string]func() uint64{
		"assembly":     secp256k1.RecoveredByAssembly,
		"libsecp256k1": secp256k1.RecoveredByLibrary,
	}
	for implementation, count := range counts {
		n.Metrics.NewCounterFunc(prometheus.CounterOpts{
			Name:        "keelhaul_signatures_recovered_total",
			Help:        "Signatures of transactions, by the code that recovered their senders.",
			ConstLabels: prometheus.Labels{"by": implementation},
		}, func() float64 { return float64(count()) })
	}
}
