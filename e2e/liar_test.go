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

// A liar takes the place of a dead sequencer, with its port and certificate. It gives settlement the statements,
// and Ferrow the transactions, that a test chooses.
type liar struct {
	*transport.Transport

	mu        sync.Mutex
	published []*promise.Promise
	legs      *protocol.Legs
}

func impersonate(t *testing.T, network *config.Network, name string) *liar {
	self, _ := network.Node(name)
	listener, err := net.Listen("tcp", self.Peer)
	check(t, err)
	l := new(liar)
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

// receive answers settlement's polls, and uses them as a clock to repeat its legs, since any message may be lost.
func (l *liar) receive(from string, message any) {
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
	if l.Send(from, run); l.legs != nil {
		l.Send("ferrow", l.legs)
	}
}

func (l *liar) publish(receipts ...*promise.Receipt) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, r := range receipts {
		l.published = append(l.published, &r.Promise)
	}
}

func (l *liar) deliver(block promise.BlockNumber, lies ...*lie) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.legs = &protocol.Legs{Block: block}
	for _, lie := range lies {
		l.legs.Txs = append(l.legs.Txs, bundle(lie.tx).Txs[0])
	}
}

// A lie is a receipt that no log stands behind, with its transaction.
type lie struct {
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

// newForger promises the block that seals after a while, and has the deadline that many settlement blocks ahead.
func newForger(t *testing.T, g *gateway, network *config.Network, name string, after time.Duration, blocks uint64) *forger {
	key, err := network.SigningKey(name)
	check(t, err)
	return &forger{
		gateway: g, t: t, key: key, next: 1 << 40, block: network.Genesis.BlockAt(ferrow, time.Now().Add(after).UnixMilli()) + 1,
		deadline: uint64(booksOf(t, network).SettlementBlock) + blocks,
	}
}

func (f *forger) promise(position promise.Position, penaltyEther uint64) *lie {
	user := f.newAccount()
	tx := user.next(ferrow)
	f.next++
	return &lie{tx: tx, Receipt: f.sign(promise.Promise{
		Sequence: f.next - 1, RequestID: promise.RequestID([]common.Hash{tx.Hash()}, common.Hash{}),
		Beneficiary: user.address, Penalty: *genesis.Ether(penaltyEther), Deadline: f.deadline,
		Legs: []promise.Leg{{ChainID: tx.ChainId().Uint64(), BlockNumber: f.block, Position: position, TxHash: tx.Hash()}},
	})}
}

func (f *forger) sign(p promise.Promise) *promise.Receipt {
	r := &promise.Receipt{Promise: p, Batch: promise.Batch{Epoch: 1, FirstSequence: p.Sequence, Count: 1, Root: p.Hash()}}
	var err error
	r.Signature, err = f.Domain.Sign(r.Batch, f.key)
	check(f.t, err)
	return r
}
