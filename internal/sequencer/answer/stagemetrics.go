package answer

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/platform/node"
)

// stageMetrics time the stages of a frame, which follow each other without gaps.
type stageMetrics struct {
	queue, replication, permit, admission, signing prometheus.Observer

	requests prometheus.Counter
}

func newStageMetrics(n *node.Node) *stageMetrics {
	return &stageMetrics{
		queue:       n.Latency("keelhaul_sequencer_queue_seconds", "Time from a frame's arrival to its proposal."),
		replication: n.Latency("keelhaul_sequencer_replication_seconds", "Time from a frame's proposal to its commit."),
		permit:      n.Latency("keelhaul_sequencer_permit_seconds", "Time from a frame's commit until it may be decided."),
		admission:   n.Latency("keelhaul_sequencer_admission_seconds", "Time until the book has decided a permitted frame."),
		signing:     n.Latency("keelhaul_sequencer_signing_seconds", "Time from a frame's admission until its signed answer has left."),
		requests: n.Metrics.NewCounter(prometheus.CounterOpts{
			Name: "keelhaul_sequencer_requests_total", Help: "Requests that this replica has answered as the leader.",
		}),
	}
}

// observe records the stages of a frame whose answer has just left. The sequencer's clock does not advance within a
// call, so the Answerer takes the times from admittedAt on.
func (m *stageMetrics) observe(d *Draft, admittedAt time.Time) {
	m.queue.Observe(d.ProposedAt.Sub(d.ReceivedAt).Seconds())
	m.replication.Observe(d.CommittedAt.Sub(d.ProposedAt).Seconds())
	m.permit.Observe(d.DecidedAt.Sub(d.CommittedAt).Seconds())
	m.admission.Observe(admittedAt.Sub(d.DecidedAt).Seconds())
	m.signing.Observe(time.Since(admittedAt).Seconds())
	m.requests.Add(float64(d.RequestCount))
}
