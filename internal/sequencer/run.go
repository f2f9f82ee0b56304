package sequencer

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/anchor"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
	"github.com/keelhaul/keelhaul/internal/platform/waiver"
	"github.com/keelhaul/keelhaul/internal/sequencer/framecopies"
)

// A nodeHost is the Host of a Sequencer that runs on a real node.
type nodeHost struct {
	*node.Node
	*frameChecker
	// sequencer and files are those of the latest log. An override replaces them, on the event loop.
	sequencer *Sequencer
	files     *storage.Files
	anchor    *anchorWriter
	signer    Signer
	unsigned  chan *Reply
	replies   replyQueues
	repeats   *repeatQueue
	streamer  promiseStreamer
	stages    *stageMetrics
	copies    framecopies.Store
	appends   *framecopies.Sender
}

// Run runs a sequencer on n until ctx ends.
func Run(ctx context.Context, n *node.Node) error {
	key, err := n.Net.SigningKey(n.Name)
	if err != nil {
		return err
	}
	h := &nodeHost{
		Node:         n,
		signer:       Signer{Domain: n.Net.Genesis.Domain(), Key: key},
		frameChecker: newFrameChecker(n),
		stages:       newStageMetrics(n),
		appends:      framecopies.NewSender(n.Transport),
	}
	n.StoredSigner = n.Net.FollowSigner(n.Name, crypto.PubkeyToAddress(key.PublicKey))
	if h.anchor, err = openAnchor(disk.OS, anchor.Path(n.AnchorDir, n.Net.Genesis.Hash(), n.Name), n.DataDir); err != nil {
		return err
	}
	if h.anchor.file.Lost {
		n.Logger.Warn("the anchor is missing or damaged, so only other nodes can tell whether this disk went back", "dir", n.AnchorDir)
	}
	log, err := h.latestLog()
	if err != nil {
		return err
	}
	if h.sequencer, h.files, err = h.openLog(log); err != nil {
		return err
	}
	h.sequencer.witnesses.resumeAnchor(h.anchor.latest)
	running, stop := context.WithCancel(context.WithoutCancel(ctx)) // A node that is leaving still makes promises.
	defer stop()
	go func() {
		if err := h.anchor.run(running, n.Wake); err != nil {
			h.Fail(err)
		}
	}()
	for range checkers {
		go h.frameChecker.run(running)
	}
	h.startSigning(running)
	h.repeats = newRepeatQueue(&h.signer, n.Transport)
	for range repeatWorkers() {
		go func() { h.Fail(h.repeats.run()) }()
	}
	go h.watchProcessors(ctx)
	n.Status = func() (bool, map[string]any) { return h.sequencer.status() }
	n.Prepare = h.prepare
	h.registerMetrics()
	n.Leaving = func(time.Time) bool { return h.sequencer.PrepareToStop() }
	n.Mux.Handle("/{$}", jsonrpc.Handler(jsonrpc.Methods{}))
	h.followReplicas()
	n.Transport.Offer(adminTransfer, h.handleAdmin)
	waiver.Offer(n, func() string { return h.sequencer.Replica.Leader() },
		func(node string) { h.sequencer.witnesses.waive(node) })
	h.offerSequenced()
	defer h.keepSignatures()()
	return n.Run(ctx, h)
}

func (h *nodeHost) Send(to string, message any) { h.Transport.Post(to, message) }

func (h *nodeHost) Gateways() []string { return h.Transport.Gateways() }

func (h *nodeHost) Decided(raftlog.EntryID) { h.sharing.Store(int32(h.sequencer.load.level)) }

// maxQueuedLegBytes bounds the legs that wait for a chain whose socket is full.
const maxQueuedLegBytes = maxWindowBytes / 2

func (h *nodeHost) SendLegs(chain string, legs *protocol.Legs) {
	if h.Transport.QueuedBytes(chain) < maxQueuedLegBytes {
		h.Transport.PostUnfinished(chain, legs, func() { legs.Hints = h.hints.For(legs.Txs) })
	}
}
