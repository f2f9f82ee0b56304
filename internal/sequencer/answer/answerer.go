package answer

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/sequencer/order"
)

// A Draft is all that the answer to a batch is built from.
type Draft struct {
	order.Batch
	End *protocol.BookEnd // as in protocol.Answer
}

// An Answerer signs and sends a real node's answers, off the event loop.
type Answerer struct {
	signer *Signer
	sender protocol.Sender
	fail   func(error)

	replies replyQueues
	repeats *repeatQueue
	stages  *stageMetrics
}

// NewAnswerer returns an answerer that sends through sender.
func NewAnswerer(n *node.Node, signer *Signer, sender protocol.Sender) *Answerer {
	a := &Answerer{signer: signer, sender: sender, fail: n.Fail, repeats: newRepeatQueue(signer, sender), stages: newStageMetrics(n)}
	n.Metrics.NewCounterFunc(prometheus.CounterOpts{
		Name: "keelhaul_sequencer_repeats_declined_total",
		Help: "Repeats of old requests that got outcome_unknown because too many were waiting.",
	}, func() float64 { return float64(a.repeats.declined.Load()) })
	return a
}

// Start starts the goroutines that answer repeats.
func (a *Answerer) Start() {
	for range Workers() {
		go func() { a.fail(a.repeats.run()) }()
	}
}

// Reply has a draft signed and sent. It never blocks.
func (a *Answerer) Reply(draft *Draft) {
	admittedAt := time.Now()
	a.replies.add(draft.Gateway, func() (send func()) {
		answer, repeats, err := a.signer.Answer(draft)
		return func() {
			if err != nil {
				a.fail(err)
				return
			}
			a.sender.Send(draft.Gateway, answer)
			if repeats != nil {
				a.repeats.add(time.Now(), repeats)
			}
			if !draft.EndsWaits() {
				a.stages.observe(draft, admittedAt)
			}
		}
	})
}
