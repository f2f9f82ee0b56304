package e2e

import (
	"crypto/ecdsa"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
	"github.com/keelhaul/keelhaul/promise"
)

// dishonestSequencer takes the place of a dead sequencer, with that sequencer's port and certificate. A test chooses
// the statements that it sends to settlement, and the transactions that it sends to Ferrow.
type dishonestSequencer struct {
	*transport.Transport

	mu        sync.Mutex
	published []*promise.Promise
	legs      *protocol.Legs
}

// impersonate joins the transport with the named sequencer's address and certificate. The real sequencer must be down.
func impersonate(t *testing.T, network *config.Network, name string) *dishonestSequencer {
	self, _ := network.Node(name)
	listener, err := net.Listen("tcp", self.Peer)
	check(t, err)
	l := new(dishonestSequencer)
	l.Transport, err = transport.New(network, name, slog.New(slog.DiscardHandler))
	check(t, err)
	t.Cleanup(l.Close)
	go l.Serve(listener, func(from string, messages []any) {
		for _, message := range messages {
			l.receive(from, message)
		}
	})
	return l
}

// receive answers settlement's polls. On each poll it also sends the legs again, since any message may be lost.
func (l *dishonestSequencer) receive(from string, message any) {
	want, ok := message.(*protocol.WantStatements)
	if !ok {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	run := &protocol.Statements{First: want.From}
	for _, p := range l.published {
		if p.Sequence >= want.From {
			run.Runs = append(run.Runs, wire.AppendStatement(nil, p))
		}
	}
	l.Send(from, run)
	if l.legs != nil {
		l.Send("ferrow", l.legs)
	}
}

// publish offers the receipts' statements to settlement.
func (l *dishonestSequencer) publish(receipts ...*promise.Receipt) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, r := range receipts {
		l.published = append(l.published, &r.Promise)
	}
}

// deliver sends the receipts' transactions to Ferrow for one block, in the given order.
func (l *dishonestSequencer) deliver(block promise.BlockNumber, receipts ...*forgedReceipt) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.legs = &protocol.Legs{Block: block, Deadline: receipts[0].Promise.Deadline}
	for _, r := range receipts {
		l.legs.Txs = append(l.legs.Txs, bundle(r.tx).Txs[0])
	}
}

// forgedReceipt is a validly signed receipt that is in no sequencer's log, together with its transaction.
type forgedReceipt struct {
	*promise.Receipt
	tx *types.Transaction
}

// A forger signs receipts for new users, each for a transfer on Ferrow in one block.
type forger struct {
	*gateway
	t        *testing.T
	key      *ecdsa.PrivateKey
	next     promise.Sequence
	block    promise.BlockNumber
	deadline uint64
}

// newForger returns a forger with the key of the named sequencer. Its promises name the block after the one that is
// current once the delay after has passed. Their deadline is the given number of settlement blocks ahead.
func newForger(
	t *testing.T, g *gateway, network *config.Network, name string, after time.Duration, blocks uint64,
) *forger {
	key, err := network.SigningKey(name)
	check(t, err)
	return &forger{
		gateway: g, t: t, key: key, next: 1 << 40,
		block:    network.Genesis.BlockAt(ferrow, time.Now().Add(after).UnixMilli()) + 1,
		deadline: uint64(collateralOf(t, network).SettlementBlock) + blocks,
	}
}

// promise signs a receipt that no sequencer decided, for a new account's transfer at a position of the forger's block
// on Ferrow.
func (f *forger) promise(position promise.Position, penaltyEther uint64) *forgedReceipt {
	user := f.newAccount()
	tx := user.nextTx(ferrow)
	f.next++
	return &forgedReceipt{tx: tx, Receipt: f.sign(promise.Promise{
		Sequence: f.next - 1, RequestID: promise.RequestID([]common.Hash{tx.Hash()}, common.Hash{}),
		Beneficiary: user.address, Penalty: *genesis.Ether(penaltyEther), Deadline: f.deadline,
		Legs: []promise.Leg{{ChainID: tx.ChainId().Uint64(), BlockNumber: f.block, Position: position,
			TxHash: tx.Hash()}},
	})}
}

// sign returns a receipt for a batch that holds only p.
func (f *forger) sign(p promise.Promise) *promise.Receipt {
	r := &promise.Receipt{Promise: p,
		Batch: promise.Batch{Epoch: 1, FirstSequence: p.Sequence, Count: 1, Root: p.Hash()}}
	var err error
	r.Signature, err = f.Domain.Sign(r.Batch, f.key)
	check(f.t, err)
	return r
}
