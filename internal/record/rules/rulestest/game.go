// Package rulestest writes settlement records for the tests of the oracle's packages.
package rulestest

import (
	"crypto/ecdsa"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/page"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/recordstore"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/promise"
)

// Ferrow and Quay are the indexes of the two chains of SmallGenesis.
const Ferrow, Quay = 0, 1

// The keys and accounts of a Game. The golden record depends on the strings from which the keys are derived.
var (
	OperatorKey = keyOf("operator")
	SignerKey   = keyOf("signer")
	StandbyKey  = keyOf("standby")  // a second signer of the genesis
	UnlistedKey = keyOf("stranger") // not a signer of the genesis

	Alice    = common.Address{0xa1} // the default beneficiary
	Reporter = common.Address{0xee} // the reporter of every conflict
)

func keyOf(name string) *ecdsa.PrivateKey {
	return crypto.ToECDSAUnsafe(crypto.Keccak256([]byte(name)))
}

// AddressOf returns the address of a key.
func AddressOf(key *ecdsa.PrivateKey) common.Address { return crypto.PubkeyToAddress(key.PublicKey) }

// SmallGenesis returns a genesis with two chains, a max deadline lead of 10 blocks, a look-back of 15 blocks, an escrow
// of 1,000 wei and a bond of 2,000 wei.
func SmallGenesis() *genesis.Genesis {
	g := genesis.Default(time.UnixMilli(1_800_000_000_000))
	g.Operator = AddressOf(OperatorKey)
	g.Signers = []common.Address{AddressOf(SignerKey), AddressOf(StandbyKey)}
	g.Chains = g.Chains[:2]
	g.SlotMs = 100
	g.Testing = true // A deposit then needs no chain.
	g.GraceBlocks = 4
	g.ClaimWindow = 5
	g.Escrow = uint256.NewInt(1000)
	g.Bond = uint256.NewInt(2000)
	return g
}

// A Tester is a *testing.T or a *rapid.T.
type Tester interface {
	Helper()
	Fatalf(format string, args ...any)
	Cleanup(func())
}

// Must fails the test if err is not nil.
func Must(t Tester, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

// A Game writes a record block by block, and applies each block to its State.
type Game struct {
	*rules.State
	Config *genesis.Genesis
	T      Tester
	Store  *recordstore.Store
	// Body is the body of the block that the next EndBlock will end.
	Body     record.Body
	Headers  []protocol.Header // the header of each chain's last block
	Blocks   []*record.Block
	Verdicts []*record.BlockVerdicts
	// SequencersAreAway keeps EndBlock from writing, as settlement does for a surety, that they have seen the last block.
	SequencersAreAway bool
	Pages             []*page.Page
}

// NewGame returns a Game at block 0, which stores its blocks in dir.
func NewGame(t Tester, g *genesis.Genesis, dir string) *Game {
	game := &Game{State: rules.NewState(g), Config: g, T: t, Store: NewStore(t, dir), Body: record.Body{First: 1}}
	for chain := range g.Chains {
		game.Headers = append(game.Headers, protocol.StartHeader(g, chain))
	}
	return game
}

// NewStore opens a store that gives each block a file of its own, so that pruning is exact.
func NewStore(t Tester, dir string) *recordstore.Store {
	store, err := recordstore.Open(dir, disk.Options{SegmentBytes: 1})
	Must(t, err)
	t.Cleanup(func() { store.Close() })
	return store
}

// TxOf returns the hash of test transaction n. Transaction 0 has the zero hash.
func TxOf(n byte) common.Hash { return common.Hash{n} }

// Leg returns a leg that promises a position to test transaction tx.
func (g *Game) Leg(chain int, block promise.BlockNumber, position promise.Position, tx byte) promise.Leg {
	return promise.Leg{
		ChainID:     g.Config.Chains[chain].ChainID,
		BlockNumber: block,
		Position:    position,
		TxHash:      TxOf(tx),
	}
}

// Promise returns a promise for Alice with the next sequence number. It does not record the promise.
func (g *Game) Promise(penalty, deadline uint64, legs ...promise.Leg) *promise.Promise {
	return &promise.Promise{
		Sequence:    g.Body.First + promise.Sequence(g.Body.Count),
		Beneficiary: Alice,
		Penalty:     *uint256.NewInt(penalty),
		Deadline:    deadline,
		Legs:        legs,
	}
}

// AddStatement adds the statement of p to the next block, and returns p.
func (g *Game) AddStatement(p *promise.Promise) *promise.Promise {
	g.Body.Statements = wire.AppendStatement(g.Body.Statements, p)
	g.Body.Count++
	return p
}

// Seal adds a chain's next block. Transaction 0 is a void position.
func (g *Game) Seal(chain int, txs ...byte) {
	var hashes []common.Hash
	for _, tx := range txs {
		hashes = append(hashes, TxOf(tx))
	}
	last := &g.Headers[chain]
	*last = protocol.Header{
		ChainID:    last.ChainID,
		Number:     last.Number + 1,
		ParentHash: last.Hash(g.Config),
		TxRoot:     protocol.TxRoot(hashes),
	}
	g.Body.Rollups = append(g.Body.Rollups, record.Rollup{Header: *last, Hashes: record.Flatten(hashes)})
}

// Receipt signs p with key, as a batch of one promise.
func (g *Game) Receipt(p *promise.Promise, key *ecdsa.PrivateKey) *promise.Receipt {
	r := &promise.Receipt{
		Promise: *p,
		Batch:   promise.Batch{Epoch: 1, FirstSequence: p.Sequence, Count: 1, Root: p.Hash()},
	}
	var err error
	r.Signature, err = g.Config.Domain().Sign(r.Batch, key)
	Must(g.T, err)
	return r
}

// ClaimOf returns a claim of p, with a valid receipt.
func (g *Game) ClaimOf(p *promise.Promise) *record.Action {
	return &record.Action{Claim: g.Receipt(p, SignerKey)}
}

// ConflictOf returns a conflict of two promises, whose receipts have different signers.
func (g *Game) ConflictOf(a, b *promise.Promise) *record.Action {
	return &record.Action{
		Conflict: &record.Conflict{A: *g.Receipt(a, SignerKey), B: *g.Receipt(b, StandbyKey), Reporter: Reporter},
	}
}

// OperatorTxOf returns a signed operator transaction with the next nonce.
func (g *Game) OperatorTxOf(kind record.OperatorTxKind, amount uint64, signer common.Address) *record.Action {
	m := &record.OperatorTx{Kind: kind, Nonce: g.Nonce(), Amount: *uint256.NewInt(amount), Signer: signer}
	Must(g.T, m.Sign(g.Genesis, OperatorKey))
	return &record.Action{OperatorTx: m}
}

// EndBlock adds the actions to the next block, and then seals, applies and stores that block.
func (g *Game) EndBlock(actions ...*record.Action) *record.BlockVerdicts {
	g.T.Helper()
	for _, a := range actions {
		g.Body.Actions = append(g.Body.Actions, a.Encode())
	}
	// The removal of a closed chain waits for the same action, which a test must then write itself.
	isLeaving := func(c genesis.Chain) bool { return c.IsLeaving() }
	if g.Outages != nil && !g.SequencersAreAway && !slices.ContainsFunc(g.Rules().Chains, isLeaving) {
		g.Body.Actions = append(g.Body.Actions, record.Complete(g.Height))
	}
	b, err := record.BuildBlock(g.Height+1, (g.Height+1)*1000, g.Hash, &g.Body)
	Must(g.T, err)
	verdicts, err := g.ApplyBlock(b, g.Store)
	Must(g.T, err)
	if wei := g.UnaccountedWei(); wei.Sign() != 0 {
		g.T.Fatalf("block %d has changed the sum of all ether by %s wei", b.Number, wei)
	}
	Must(g.T, g.Store.Append(b, verdicts))
	g.Body = record.Body{First: b.First + promise.Sequence(b.Count)}
	if encoded := g.Page(); encoded != nil {
		_, p, err := page.Decode(encoded)
		Must(g.T, err)
		g.Pages = append(g.Pages, p)
	}
	g.Blocks = append(g.Blocks, b)
	g.Verdicts = append(g.Verdicts, verdicts)
	return verdicts
}

// EndBlocksUntil ends blocks until the record has that height.
func (g *Game) EndBlocksUntil(height uint64) {
	for g.Height < height {
		g.EndBlock()
	}
}

// WantVerdict fails the test unless p was judged in that block with those missed legs. Block 0 means pending.
func (g *Game) WantVerdict(p *promise.Promise, judgedAt uint64, missed uint16) {
	g.T.Helper()
	v, err := g.Verdict(p.Sequence, p.Hash(), g.Store)
	if err != nil || v == nil || v.JudgedAt != judgedAt || v.Missed != missed {
		g.T.Fatalf("at block %d, promise %d has verdict %+v (%v); want block %d and legs %b",
			g.Height, p.Sequence, v, err, judgedAt, missed)
	}
}

// SmallGame returns a Game with the SmallGenesis.
func SmallGame(t *testing.T) *Game { return NewGame(t, SmallGenesis(), t.TempDir()) }
