package sequencer

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/platform/node"
)

// stageTimes says when a frame reached each stage in the leader. The Sequencer's clock does not advance within a call,
// so the host takes the times from admitted on.
type stageTimes struct {
	received, proposed, committed, decided, admitted, released time.Time
}

// stageMetrics time the stages of a frame, which follow each other without gaps.
type stageMetrics struct {
	queue, replication, permit, admission, delivery, signing prometheus.Observer

	requests prometheus.Counter
}

func newStageMetrics(n *node.Node) *stageMetrics {
	return &stageMetrics{
		queue:       n.Latency("keelhaul_sequencer_queue_seconds", "Time from a frame's arrival to its proposal."),
		replication: n.Latency("keelhaul_sequencer_replication_seconds", "Time from a frame's proposal to its commit."),
		permit:      n.Latency("keelhaul_sequencer_permit_seconds", "Time from a frame's commit until it may be decided."),
		admission:   n.Latency("keelhaul_sequencer_admission_seconds", "Time until the book has decided a permitted frame."),
		delivery:    n.Latency("keelhaul_sequencer_delivery_seconds", "Time from a frame's admission until its chains have the legs."),
		signing:     n.Latency("keelhaul_sequencer_signing_seconds", "Time from a frame's delivery until its signed answer has left."),
		requests: n.Metrics.NewCounter(prometheus.CounterOpts{
			Name: "keelhaul_sequencer_requests_total", Help: "Requests that this replica has answered as the leader.",
		}),
	}
}

// observe records the stages of a frame whose answer has just left.
func (m *stageMetrics) observe(reply *Reply) {
	t := &reply.times
	m.queue.Observe(t.proposed.Sub(t.received).Seconds())
	m.replication.Observe(t.committed.Sub(t.proposed).Seconds())
	m.permit.Observe(t.decided.Sub(t.committed).Seconds())
	m.admission.Observe(t.admitted.Sub(t.decided).Seconds())
	m.delivery.Observe(t.released.Sub(t.admitted).Seconds())
	m.signing.Observe(time.Since(t.released).Seconds())
	m.requests.Add(float64(reply.requestCount))
}

// registerBookMetrics registers the measures of the book's own stage.
func (h *nodeHost) registerBookMetrics() {
	h.Metrics.NewCounterFunc(prometheus.CounterOpts{
		Name: "keelhaul_sequencer_book_busy_seconds_total",
		Help: "How long the book has decided requests or closed legs, on the event loop or beside it.",
	}, h.Reading(func() float64 { return h.sequencer.Book().Work().Busy.Seconds() }))
	h.Metrics.NewCounterFunc(prometheus.CounterOpts{
		Name: "keelhaul_sequencer_late_parsings_total",
		Help: "Entries that the event loop parsed itself, because parsing them ahead had not finished.",
	}, h.Reading(func() float64 { return float64(h.sequencer.Book().Work().LateParsings) }))
}
