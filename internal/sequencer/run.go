package sequencer

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
)

// A restart replays the log since the last checkpoint. At the design load it grows by checkpointBytes in a second.
const (
	checkpointEvery = time.Second
	checkpointBytes = 28 << 20
)

type nodeHost struct {
	*node.Node
	sequencer *Sequencer
	signer    Signer
	replies   replyQueues
	repeats   *repeatQueue

	queueing, replication, admission, signing prometheus.Observer
}

// The end of admission is timed here, because the core's clock stands still while it admits.
type decided struct {
	*Reply
	admitted time.Time
}

// Run runs a sequencer on n until ctx ends.
func Run(ctx context.Context, n *node.Node) error {
	key, err := n.Net.SigningKey(n.Name)
	if err != nil {
		return err
	}
	h := &nodeHost{
		Node: n, signer: Signer{Domain: n.Net.Genesis.Domain(), Key: key},
		queueing:    n.Latency("keelhaul_sequencer_queue_seconds", "Time from a frame's arrival to its proposal."),
		replication: n.Latency("keelhaul_sequencer_replication_seconds", "Time from a frame's proposal to its commit."),
		admission:   n.Latency("keelhaul_sequencer_admission_seconds", "Time from a frame's commit until its requests are admitted or refused."),
		signing:     n.Latency("keelhaul_sequencer_signing_seconds", "Time from a frame's admission to its signed answer."),
	}
	s := New(n.Net, n.Name, rand.Uint64(), h, n.Logger)
	h.sequencer = s
	s.SignAs(crypto.PubkeyToAddress(key.PublicKey))
	logBytes := n.Net.Tuning.LogMiB << 20
	c := raftlog.Config{ElectionTimeout: n.Net.Tuning.Election, CheckpointEvery: checkpointEvery, CheckpointBytes: checkpointBytes, MemoryBytes: int(logBytes / 12)}
	if s.Replica, err = raftlog.Open(n, c, raftlog.Options{Streams: admission.Streams, LogBytes: logBytes}, s); err != nil {
		return err
	}
	h.replies.answer = h.answer
	h.repeats = newRepeatQueue(&h.signer, h)
	go func() { h.Fail(h.repeats.run()) }()
	n.Status = s.status
	h.measure()
	n.Leaving = func(time.Time) bool { return s.Retire() }
	n.Mux.Handle("/{$}", jsonrpc.Handler(jsonrpc.Methods{}))
	n.Transport.Offer(protocol.FinalState, h.sendFinalState)
	n.Transport.Offer(adminTransfer, h.obey)
	return n.Run(ctx, s)
}

func (h *nodeHost) Send(to string, message any) { h.Transport.Send(to, message) }

func (h *nodeHost) Gateways() []string { return h.Transport.Gateways() }

func (h *nodeHost) Decided(raftlog.EntryID) {}

// SendLegs writes to the chain's socket before it returns, and so before any later reply is signed. The kernel sends
// what it has been given even if this process dies. A chain whose socket is full or closed is not waited for.
func (h *nodeHost) SendLegs(chain string, legs *protocol.Legs) { h.Transport.SendNow(chain, legs) }

func (h *nodeHost) Reply(reply *Reply) { h.replies.add(decided{reply, time.Now()}) }

func (h *nodeHost) answer(reply decided) {
	answer, repeats, err := h.signer.Answer(reply.Reply)
	if err != nil {
		h.Fail(err)
		return
	}
	h.Transport.Send(reply.Gateway, answer)
	if repeats != nil {
		h.repeats.add(time.Now(), repeats)
	}
	h.queueing.Observe(reply.Proposed.Sub(reply.Received).Seconds())
	h.replication.Observe(reply.Committed.Sub(reply.Proposed).Seconds())
	h.admission.Observe(reply.admitted.Sub(reply.Committed).Seconds())
	h.signing.Observe(time.Since(reply.admitted).Seconds())
}
