package oracle

import (
	"crypto/ecdsa"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/oracle/record"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/promise"
)

const ferrow, quay = 0, 1

var (
	operatorKey, signerKey, standbyKey, strangerKey = keyOf("operator"), keyOf("signer"), keyOf("standby"), keyOf("stranger")
	alice, reporter                                 = common.Address{0xa1}, common.Address{0xee}
)

func keyOf(name string) *ecdsa.PrivateKey {
	return crypto.ToECDSAUnsafe(crypto.Keccak256([]byte(name)))
}

func addressOf(key *ecdsa.PrivateKey) common.Address { return crypto.PubkeyToAddress(key.PublicKey) }

// smallGenesis has a reach of 10 blocks, a horizon of 15, an escrow of 1,000 and a bond of 2,000.
func smallGenesis() *genesis.Genesis {
	g := genesis.Default(time.UnixMilli(1_800_000_000_000))
	g.Operator, g.Signers = addressOf(operatorKey), []common.Address{addressOf(signerKey), addressOf(standbyKey)}
	g.Chains, g.SlotMs, g.GraceBlocks, g.ClaimWindow = g.Chains[:2], 100, 4, 5
	g.Escrow, g.Bond = uint256.NewInt(1000), uint256.NewInt(2000)
	return g
}

// A tester is a *testing.T or a *rapid.T.
type tester interface {
	Helper()
	Fatalf(format string, args ...any)
	Cleanup(func())
}

func must(t tester, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

// A game writes a record block by block, and folds it.
type game struct {
	*State
	t       tester
	store   *record.Store
	body    record.Body
	headers []protocol.Header // each chain's last
	blocks  []*record.Block
	rulings []*record.BlockVerdicts
}

func newGame(t tester, g *genesis.Genesis, dir string) *game {
	game := &game{State: NewState(g), t: t, store: newStore(t, dir), body: record.Body{First: 1}}
	for chain := range g.Chains {
		game.headers = append(game.headers, protocol.GenesisHeader(g, chain))
	}
	return game
}

// newStore gives each block a file, so that pruning is exact.
func newStore(t tester, dir string) *record.Store {
	store, err := record.OpenStore(dir, disk.Options{SegmentBytes: 1})
	must(t, err)
	t.Cleanup(func() { store.Close() })
	return store
}

func txOf(n byte) common.Hash { return common.Hash{n} }

func (g *game) leg(chain int, block uint64, position uint32, tx byte) promise.Leg {
	return promise.Leg{ChainID: g.genesis.Chains[chain].ChainID, BlockNumber: block, Position: position, TxHash: txOf(tx)}
}

// promise makes one with the log's next sequence number, and does not record it.
func (g *game) promise(penalty, deadline uint64, legs ...promise.Leg) *promise.Promise {
	return &promise.Promise{Sequence: g.body.First + g.body.Count, Beneficiary: alice, Penalty: *uint256.NewInt(penalty), Deadline: deadline, Legs: legs}
}

func (g *game) log(p *promise.Promise) *promise.Promise {
	g.body.Statements, g.body.Count = wire.AppendStatement(g.body.Statements, p), g.body.Count+1
	return p
}

// seal adds a chain's next block. Transaction 0 is a void position.
func (g *game) seal(chain int, txs ...byte) {
	var hashes []common.Hash
	for _, tx := range txs {
		hashes = append(hashes, txOf(tx))
	}
	last := &g.headers[chain]
	*last = protocol.Header{ChainID: last.ChainID, Number: last.Number + 1, ParentHash: last.Hash(), TxRoot: protocol.TxRoot(hashes)}
	g.body.Rollups = append(g.body.Rollups, record.Rollup{Header: *last, Hashes: record.Flatten(hashes)})
}

func (g *game) receipt(p *promise.Promise, key *ecdsa.PrivateKey) *promise.Receipt {
	r := &promise.Receipt{Promise: *p, Batch: promise.Batch{Epoch: 1, FirstSequence: p.Sequence, Count: 1, Root: p.Hash()}}
	var err error
	r.Signature, err = g.domain.Sign(r.Batch, key)
	must(g.t, err)
	return r
}

func (g *game) claimOf(p *promise.Promise) *record.Action {
	return &record.Action{Claim: g.receipt(p, signerKey)}
}

func (g *game) conflictOf(a, b *promise.Promise) *record.Action {
	return &record.Action{Conflict: &record.Conflict{A: *g.receipt(a, signerKey), B: *g.receipt(b, standbyKey), Reporter: reporter}}
}

func (g *game) moveOf(kind record.OperatorTxKind, amount uint64, signer common.Address) *record.Action {
	m := &record.OperatorTx{Kind: kind, Nonce: g.Nonce, Amount: *uint256.NewInt(amount), Signer: signer}
	must(g.t, m.Sign(g.Genesis, operatorKey))
	return &record.Action{OperatorTx: m}
}

// cut ends the block, with these actions.
func (g *game) cut(actions ...*record.Action) *record.BlockVerdicts {
	g.t.Helper()
	for _, a := range actions {
		g.body.Actions = append(g.body.Actions, a.Encode())
	}
	b, err := record.Seal(g.Height+1, (g.Height+1)*1000, g.Hash, &g.body)
	must(g.t, err)
	ruling, err := g.ApplyBlock(b, g.store)
	must(g.t, err)
	must(g.t, g.store.Append(b, ruling))
	g.body, g.blocks, g.rulings = record.Body{First: b.First + b.Count}, append(g.blocks, b), append(g.rulings, ruling)
	return ruling
}

func (g *game) cutUntil(height uint64) {
	for g.Height < height {
		g.cut()
	}
}

func (g *game) wantVerdict(p *promise.Promise, judgedAt uint64, missed uint16) {
	g.t.Helper()
	v, err := g.Verdict(p.Sequence, p.Hash(), g.store)
	if err != nil || v == nil || v.JudgedAt != judgedAt || v.Missed != missed {
		g.t.Fatalf("at block %d, promise %d has verdict %+v (%v); want block %d and legs %b", g.Height, p.Sequence, v, err, judgedAt, missed)
	}
}

// books are the ledger's figures, with what Alice and the reporter hold.
type books struct{ escrow, reserved, bond, burned, debt, alice, reporter uint64 }

func (g *game) wantBooks(want books) {
	g.t.Helper()
	l := g.Ledger
	a, r := l.Balance(alice), l.Balance(reporter)
	if got := (books{l.Escrow.Uint64(), l.Reserved.Uint64(), l.Bond.Uint64(), l.Burned.Uint64(), l.Debt.Uint64(), a.Uint64(), r.Uint64()}); got != want {
		g.t.Fatalf("at block %d the books are %+v, want %+v", g.Height, got, want)
	}
}
