package answer

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/node"
)

// maxUnsignedDrafts bounds the drafts that wait for a signing goroutine. Any other is signed when it leaves.
const maxUnsignedDrafts = 1024

// An Answerer signs and sends a real node's answers, off the event loop.
type Answerer struct {
	signer *Signer
	post   func(gateway string, answer *protocol.Answer)
	fail   func(error)

	unsigned chan *Draft
	replies  replyQueues
	repeats  *repeatQueue
	stages   *stageMetrics
}

// NewAnswerer returns an answerer that sends through post, which must not block. Late answers go to n's transport.
func NewAnswerer(n *node.Node, signer *Signer, post func(gateway string, answer *protocol.Answer)) *Answerer {
	a := &Answerer{
		signer: signer, post: post, fail: n.Fail,
		unsigned: make(chan *Draft, maxUnsignedDrafts), repeats: newRepeatQueue(signer, n.Transport), stages: newStageMetrics(n),
	}
	a.replies.answer = a.answer
	n.Metrics.NewCounterFunc(prometheus.CounterOpts{
		Name: "keelhaul_sequencer_repeats_declined_total",
		Help: "Repeats of old requests that got outcome_unknown because too many were waiting.",
	}, func() float64 { return float64(a.repeats.declined.Load()) })
	return a
}

// Start starts the goroutines that answer repeats, and those that sign drafts until ctx ends.
func (a *Answerer) Start(ctx context.Context) {
	for range Workers() {
		go a.signDrafts(ctx)
		go func() { a.fail(a.repeats.run()) }()
	}
}

func (a *Answerer) signDrafts(ctx context.Context) {
	for {
		select {
		case draft := <-a.unsigned:
			_, _, _ = a.signer.Answer(draft) // Reply reports the error.
		case <-ctx.Done():
			return
		}
	}
}

// Sign has a draft signed beside those that are ahead of it. It never blocks.
func (a *Answerer) Sign(draft *Draft) {
	draft.admittedAt = time.Now()
	select {
	case a.unsigned <- draft:
	default:
	}
}

// Reply sends a draft's answer at once if that is next to no work, and otherwise queues it. It never blocks.
func (a *Answerer) Reply(draft *Draft) {
	queued := queuedReply{draft, time.Now()}
	if draft.isSigned.Load() && a.replies.isIdle(draft.Gateway) {
		a.answer(queued)
	} else {
		a.replies.add(queued)
	}
}

// answer sends a draft's answer to the gateway. Unless the draft is signed, it runs on a goroutine of replyQueues.
func (a *Answerer) answer(reply queuedReply) {
	answer, repeats, err := a.signer.Answer(reply.Draft)
	if err != nil {
		a.fail(err)
		return
	}
	a.post(reply.Gateway, answer)
	if repeats != nil {
		a.repeats.add(time.Now(), repeats)
	}
	if !reply.EndsWaits() {
		a.stages.observe(reply.Draft, reply.releasedAt)
	}
}
