// Package rulestest writes settlement records for the tests of the oracle's packages.
package rulestest

import (
	"crypto/ecdsa"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/oracle/record"
	"github.com/keelhaul/keelhaul/internal/oracle/recordstore"
	"github.com/keelhaul/keelhaul/internal/oracle/rules"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/promise"
)

const Ferrow, Quay = 0, 1

var (
	OperatorKey, SignerKey, StandbyKey, UnlistedKey = keyOf("operator"), keyOf("signer"), keyOf("standby"), keyOf("stranger")
	Alice, Reporter                                 = common.Address{0xa1}, common.Address{0xee}
)

func keyOf(name string) *ecdsa.PrivateKey {
	return crypto.ToECDSAUnsafe(crypto.Keccak256([]byte(name)))
}

func AddressOf(key *ecdsa.PrivateKey) common.Address { return crypto.PubkeyToAddress(key.PublicKey) }

// SmallGenesis has a reach of 10 blocks, a horizon of 15, an escrow of 1,000 and a bond of 2,000.
func SmallGenesis() *genesis.Genesis {
	g := genesis.Default(time.UnixMilli(1_800_000_000_000))
	g.Operator, g.Signers = AddressOf(OperatorKey), []common.Address{AddressOf(SignerKey), AddressOf(StandbyKey)}
	g.Chains, g.SlotMs, g.GraceBlocks, g.ClaimWindow = g.Chains[:2], 100, 4, 5
	g.Escrow, g.Bond = uint256.NewInt(1000), uint256.NewInt(2000)
	return g
}

// A Tester is a *testing.T or a *rapid.T.
type Tester interface {
	Helper()
	Fatalf(format string, args ...any)
	Cleanup(func())
}

func Must(t Tester, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

// A Game writes a record block by block, and folds it.
type Game struct {
	*rules.State
	Config   *genesis.Genesis
	T        Tester
	Store    *recordstore.Store
	Body     record.Body
	Headers  []protocol.Header // each chain's last
	Blocks   []*record.Block
	Verdicts []*record.BlockVerdicts
}

func NewGame(t Tester, g *genesis.Genesis, dir string) *Game {
	game := &Game{State: rules.NewState(g), Config: g, T: t, Store: NewStore(t, dir), Body: record.Body{First: 1}}
	for chain := range g.Chains {
		game.Headers = append(game.Headers, protocol.GenesisHeader(g, chain))
	}
	return game
}

// NewStore gives each block a file, so that pruning is exact.
func NewStore(t Tester, dir string) *recordstore.Store {
	store, err := recordstore.Open(dir, disk.Options{SegmentBytes: 1})
	Must(t, err)
	t.Cleanup(func() { store.Close() })
	return store
}

func TxOf(n byte) common.Hash { return common.Hash{n} }

func (g *Game) Leg(chain int, block promise.BlockNumber, position promise.Position, tx byte) promise.Leg {
	return promise.Leg{ChainID: g.Config.Chains[chain].ChainID, BlockNumber: block, Position: position, TxHash: TxOf(tx)}
}

// Promise makes one with the log's next sequence number, and does not record it.
func (g *Game) Promise(penalty, deadline uint64, legs ...promise.Leg) *promise.Promise {
	return &promise.Promise{Sequence: g.Body.First + promise.Sequence(g.Body.Count), Beneficiary: Alice, Penalty: *uint256.NewInt(penalty), Deadline: deadline, Legs: legs}
}

func (g *Game) AddStatement(p *promise.Promise) *promise.Promise {
	g.Body.Statements, g.Body.Count = wire.AppendStatement(g.Body.Statements, p), g.Body.Count+1
	return p
}

// Seal adds a chain's next block. Transaction 0 is a void position.
func (g *Game) Seal(chain int, txs ...byte) {
	var hashes []common.Hash
	for _, tx := range txs {
		hashes = append(hashes, TxOf(tx))
	}
	last := &g.Headers[chain]
	*last = protocol.Header{ChainID: last.ChainID, Number: last.Number + 1, ParentHash: last.Hash(), TxRoot: protocol.TxRoot(hashes)}
	g.Body.Rollups = append(g.Body.Rollups, record.Rollup{Header: *last, Hashes: record.Flatten(hashes)})
}

func (g *Game) Receipt(p *promise.Promise, key *ecdsa.PrivateKey) *promise.Receipt {
	r := &promise.Receipt{Promise: *p, Batch: promise.Batch{Epoch: 1, FirstSequence: p.Sequence, Count: 1, Root: p.Hash()}}
	var err error
	r.Signature, err = g.Config.Domain().Sign(r.Batch, key)
	Must(g.T, err)
	return r
}

func (g *Game) ClaimOf(p *promise.Promise) *record.Action {
	return &record.Action{Claim: g.Receipt(p, SignerKey)}
}

func (g *Game) ConflictOf(a, b *promise.Promise) *record.Action {
	return &record.Action{Conflict: &record.Conflict{A: *g.Receipt(a, SignerKey), B: *g.Receipt(b, StandbyKey), Reporter: Reporter}}
}

func (g *Game) OperatorTxOf(kind record.OperatorTxKind, amount uint64, signer common.Address) *record.Action {
	m := &record.OperatorTx{Kind: kind, Nonce: g.Nonce, Amount: *uint256.NewInt(amount), Signer: signer}
	Must(g.T, m.Sign(g.Genesis, OperatorKey))
	return &record.Action{OperatorTx: m}
}

// EndBlock ends the block, with these actions.
func (g *Game) EndBlock(actions ...*record.Action) *record.BlockVerdicts {
	g.T.Helper()
	for _, a := range actions {
		g.Body.Actions = append(g.Body.Actions, a.Encode())
	}
	b, err := record.Seal(g.Height+1, (g.Height+1)*1000, g.Hash, &g.Body)
	Must(g.T, err)
	ruling, err := g.ApplyBlock(b, g.Store)
	Must(g.T, err)
	Must(g.T, g.Store.Append(b, ruling))
	g.Body, g.Blocks, g.Verdicts = record.Body{First: b.First + promise.Sequence(b.Count)}, append(g.Blocks, b), append(g.Verdicts, ruling)
	return ruling
}

func (g *Game) EndBlocksUntil(height uint64) {
	for g.Height < height {
		g.EndBlock()
	}
}

func (g *Game) WantVerdict(p *promise.Promise, judgedAt uint64, missed uint16) {
	g.T.Helper()
	v, err := g.Verdict(p.Sequence, p.Hash(), g.Store)
	if err != nil || v == nil || v.JudgedAt != judgedAt || v.Missed != missed {
		g.T.Fatalf("at block %d, promise %d has verdict %+v (%v); want block %d and legs %b", g.Height, p.Sequence, v, err, judgedAt, missed)
	}
}

// SmallGame returns a Game with the SmallGenesis.
func SmallGame(t *testing.T) *Game { return NewGame(t, SmallGenesis(), t.TempDir()) }
