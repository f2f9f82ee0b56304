package sequencer

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/platform/anchor"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/platform/waiver"
	"github.com/keelhaul/keelhaul/internal/sequencer/answer"
	"github.com/keelhaul/keelhaul/internal/sequencer/epochs"
	"github.com/keelhaul/keelhaul/internal/sequencer/history"
	"github.com/keelhaul/keelhaul/internal/sequencer/intake"
	"github.com/keelhaul/keelhaul/internal/sequencer/offer"
	"github.com/keelhaul/keelhaul/internal/sequencer/witnesses"
)

// Run runs a sequencer on n until ctx ends.
func Run(ctx context.Context, n *node.Node) error {
	key, err := n.Net.SigningKey(n.Name)
	if err != nil {
		return err
	}
	h := &nodeHost{Node: n, signer: answer.Signer{Domain: n.Net.Genesis.Domain(), Key: key}}
	h.checker = intake.NewChecker(n)
	h.Answerer = answer.NewAnswerer(n, &h.signer, n.Transport)
	n.StoredSigner = n.Net.FollowSigner(n.Name, crypto.PubkeyToAddress(key.PublicKey))
	if h.oldAnchor, err = anchor.Open(disk.OS, anchor.Path(n.AnchorDir, n.Net.Genesis.Hash(), n.Name), n.DataDir); err != nil {
		return err
	}
	h.voucherKeys = witnesses.OpenVoucherKeys(witnesses.DeriveVoucherKey(key, n.Net.Genesis.Hash()), n.DataDir, n.Logger)
	log, err := epochs.LatestLog(n.DataDir, n.Logger)
	if err != nil {
		return err
	}
	if h.sequencer, h.files, err = h.openLog(log); err != nil {
		return err
	}
	running, stop := context.WithCancel(context.WithoutCancel(ctx)) // A node that is leaving still makes promises.
	defer stop()
	h.checker.Start(running)
	h.Answerer.Start()
	go offer.WatchProcessors(ctx, func(reading offer.Reading) {
		h.Post(func(time.Time) { h.sequencer.offer.AddReading(reading) })
	})
	n.Status = func() (bool, map[string]any) { return h.sequencer.status() }
	n.Prepare = h.prepare
	h.registerMetrics()
	n.Leaving = func(time.Time) bool { return h.sequencer.PrepareToStop() }
	n.Mux.Handle("/{$}", jsonrpc.Handler(jsonrpc.Methods{}))
	h.followReplicas()
	if err := h.supplyRelays(running); err != nil {
		return err
	}
	n.Transport.Offer(adminTransfer, h.handleAdmin)
	waiver.Offer(n, func(waived []string) waiver.Answer { return h.sequencer.Waive(waived...) })
	h.Streamer = history.NewStreamer(n.Transport, &h.signer)
	defer h.KeepSignatures(n)()
	return n.Run(ctx, h)
}

// followReplicas lets the operator add and remove sequencers, and makes this one ask new members of settlement.
func (h *nodeHost) followReplicas() {
	raftlog.OfferList(h.Node, func() *raftlog.Replica { return h.sequencer.Replica })
	h.FollowTopology(func(t *config.Topology) {
		h.sequencer.settlement.FollowTopology(t)
		h.sequencer.followTopology(t)
	})
}
